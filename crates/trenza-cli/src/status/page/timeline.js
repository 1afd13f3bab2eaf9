// Draws a vehicle's events: the feed's age, one bar for each link, and the same as text.
import { createElement, formatDelay, formatTime } from "./render.js";

// The width of the drawings' coordinates. A mark is at least 2 units wide, so that a short stall shows.
const WIDTH = 1000;
const MIN_MARK_WIDTH = 2;
// A list has this many entries: the newest few, and the longest of the others.
const MAX_LISTED_COUNT = 20;
const NEWEST_COUNT = 5;
// An agent records a subject that keeps changing once a minute, with the time of its latest change.
const MAX_UNRECORDED_MS = 120e3;
// A later color covers an earlier one, where marks overlap at their least width.
const COLORS = ["good", "weak", "bad", "change"];
// The age axis is logarithmic, from this value to the greatest age.
const MIN_AGE_MS = 250;

export const PERIODS = { "10 min": 600e3, "1 h": 3600e3, "24 h": 86400e3, "7 days": 7 * 86400e3, "30 days": 30 * 86400e3 };

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// Each change lasts until its subject's next one, or until its agent stops or starts.
function listSpans(events, isSubject, knownMs) {
  const changes = events.filter((event) => event.type === "agent" || isSubject(event));
  const spans = changes.map((event, index) => {
    const next = changes[index + 1];
    const isUnstable = Boolean(next ? next.skipped_count : event.skipped_count && knownMs - event.time_ms < MAX_UNRECORDED_MS);
    return { event, startMs: event.time_ms, endMs: next?.time_ms ?? Math.max(knownMs, event.time_ms), isUnstable };
  });
  return spans.filter(({ event }) => event.type !== "agent");
}

function joinUnstableSpans(spans) {
  const joined = [];
  for (const span of spans) {
    const previous = joined.at(-1);
    if (span.isUnstable && previous?.isUnstable && previous.endMs === span.startMs) previous.endMs = span.endMs;
    else joined.push(span);
  }
  return joined;
}

// The periods in which no gateway heard the vehicle, or its agent did not run, in the order of their starts.
function listSilences(events) {
  const silences = [];
  let current;
  for (const event of events) {
    if (event.type === "contact" && !event.is_heard) {
      if (!current) silences.push((current = { startMs: event.time_ms, endMs: Infinity }));
    } else if (current && (event.is_heard || event.state === "started" || (event.link && event.state === "healthy"))) {
      [current.endMs, current] = [event.time_ms, undefined];
    } else if (["agent_restart", "agent_pause"].includes(event.cause)) {
      silences.push({ startMs: event.time_ms, endMs: event.time_ms + event.duration_ms });
    }
  }
  return silences;
}

// The parts of `span` outside `silences`. An agent without power records no change.
function removeSilences(span, silences) {
  const parts = [];
  let { startMs } = span;
  for (const silence of silences) {
    if (silence.startMs >= span.endMs) break;
    if (silence.startMs > startMs) parts.push({ ...span, startMs, endMs: silence.startMs });
    startMs = Math.max(startMs, silence.endMs);
  }
  return startMs < span.endMs ? [...parts, { ...span, startMs }] : parts;
}

function getLinkColor({ event, isUnstable }) {
  if (isUnstable) return "weak";
  if (event.state !== "healthy") return "bad";
  return event.reason ? "weak" : "good";
}

function describeLinkSpan({ event, startMs, endMs, isUnstable }) {
  const length = formatDelay(endMs - startMs);
  if (isUnstable) return `${event.link} unstable for ${length}: it changed too often to record each change`;
  return `${event.link} ${event.state === "healthy" ? "weak" : event.state} for ${length}${event.reason ? `: ${event.reason}` : ""}`;
}

// Lists `spans`, newest first. Many short ones must not hide a long one.
function renderList(title, className, spans) {
  const sorted = spans.toSorted((first, second) => second.startMs - first.startMs);
  const getLength = (span) => span.endMs - span.startMs;
  const longest = sorted.slice(NEWEST_COUNT).sort((first, second) => getLength(second) - getLength(first));
  const omitted = new Set(longest.slice(MAX_LISTED_COUNT - NEWEST_COUNT));
  const lines = sorted.filter((span) => !omitted.has(span)).map(describeSpan);
  if (omitted.size > 0) lines.push(`${omitted.size} more, none of them longer; trenza events lists all`);
  if (spans.length === 0) lines.push("None in this period");
  const list = createElement("ul", className, ...lines.map((line) => createElement("li", "", line)));
  return createElement("section", "", createElement("h3", "", title), list);
}

const describeSpan = ({ startMs, text, event }) => `${formatTime(startMs)}: ${text ?? event.description}`;
const toSpan = (event) => ({ event, startMs: event.time_ms, endMs: event.time_ms + (event.duration_ms ?? 0) });

function renderLane(label, className, marks) {
  const attributes = { viewBox: `0 0 ${WIDTH} 1`, preserveAspectRatio: "none", class: className, role: "img", "aria-label": label };
  return [createElement("small", "", label), createShape("svg", attributes, ...marks)];
}

// `knownMs` is the time up to which the vehicle's events are known to have arrived.
export function renderTimeline(events, startMs, nowMs, knownMs) {
  const toX = (timeMs) => (WIDTH * Math.max(0, timeMs - startMs)) / (nowMs - startMs);
  const isShown = (span) => span.endMs >= startMs;
  const silences = listSilences(events);
  const renderMark = (span, color, height = 1) => {
    const width = Math.max(toX(span.endMs) - toX(span.startMs), MIN_MARK_WIDTH);
    const x = Math.min(toX(span.startMs), WIDTH - width);
    return createShape("rect", { x, width, y: 1 - height, height, class: color }, createShape("title", {}, describeSpan(span)));
  };
  const renderMarks = (spans, getColor, getHeight) =>
    COLORS.flatMap((color) => {
      const selected = spans.filter((span) => isShown(span) && getColor(span) === color);
      const parts = ["good", "weak"].includes(color) ? selected.flatMap((span) => removeSilences(span, silences)) : selected;
      return parts.filter(isShown).map((span) => renderMark(span, color, getHeight?.(span)));
    });
  const stalls = events.filter((event) => event.type === "stall").map(toSpan);
  const levels = listSpans(events, (event) => event.type === "feed", knownMs).filter(({ event }) => event.max_age_ms);
  const ages = [...levels, ...stalls.filter(({ event }) => !event.is_idle)];
  const getAgeMs = ({ event }) => event.max_age_ms ?? event.duration_ms;
  const maxAgeMs = Math.max(2000, ...ages.map(getAgeMs));
  const toHeight = (span) => Math.log(getAgeMs(span) / MIN_AGE_MS) / Math.log(maxAgeMs / MIN_AGE_MS);
  const getAgeColor = ({ event }) => (event.type === "stall" ? "bad" : event.max_age_ms > 1000 ? "weak" : "good");
  const lanes = renderLane(`Feed age, up to ${formatDelay(maxAgeMs)}`, "age", renderMarks(ages, getAgeColor, toHeight));
  const faults = [];
  for (const link of [...new Set(events.flatMap((event) => event.link ?? []))].sort()) {
    const spans = joinUnstableSpans(listSpans(events, (event) => event.link === link, knownMs));
    for (const span of spans.filter((span) => isShown(span) && getLinkColor(span) !== "good")) {
      faults.push(Object.assign(span, { text: describeLinkSpan(span) }));
    }
    lanes.push(...renderLane(link, "bar", renderMarks(spans, getLinkColor)));
  }
  const backups = listSpans(events, (event) => event.type === "backup", knownMs).filter(({ event }) => event.in_use);
  lanes.push(...renderLane("Backup in use", "bar", renderMarks(backups, () => "weak")));
  const others = events.filter((event) => ["route", "service", "agent"].includes(event.type)).map(toSpan);
  lanes.push(...renderLane("Route, service, agent", "bar", renderMarks(others, () => "change")));
  const axis = [startMs, nowMs].map((timeMs) => createElement("small", "", formatTime(timeMs)));
  lanes.push(createElement("span", ""), createElement("span", "axis", ...axis));

  const changes = [...others, ...backups.map(({ event }) => toSpan(event))].filter(isShown);
  const lists = [
    renderList("Stalls", "stalls", stalls),
    renderList("Link faults", "faults", faults),
    renderList("Other changes", "changes", changes.map((span) => ({ ...span, text: `${span.event.type} ${span.event.description}` }))),
  ];
  return [createElement("div", "lanes", ...lanes), createElement("div", "lists", ...lists)];
}
