// Draws a vehicle's events: the feed's age, one bar for each link, and the list of stalls.
import { createElement, formatDelay, formatTime } from "./render.js";

// The width of the drawings' coordinates. A mark is at least 2 units wide, so that a short stall shows.
const WIDTH = 1000;
const MIN_MARK_WIDTH = 2;
const MAX_LISTED_COUNT = 20;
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
function listSpans(events, isSubject, nowMs) {
  const changes = events.filter((event) => event.type === "agent" || isSubject(event));
  const spans = changes.map((event, index) => ({ event, endMs: changes[index + 1]?.time_ms ?? nowMs }));
  return spans.filter(({ event }) => event.type !== "agent");
}

function getLinkColor({ state, reason }) {
  if (state !== "healthy") return "bad";
  return reason ? "weak" : "good";
}

function renderLane(label, className, marks) {
  const attributes = { viewBox: `0 0 ${WIDTH} 1`, preserveAspectRatio: "none", class: className, role: "img", "aria-label": label };
  return [createElement("small", "", label), createShape("svg", attributes, ...marks)];
}

// `knownMs` is the time up to which the vehicle's events are known to have arrived.
export function renderTimeline(events, startMs, nowMs, knownMs) {
  const toX = (timeMs) => (WIDTH * Math.max(0, timeMs - startMs)) / (nowMs - startMs);
  const renderMark = ({ event, endMs }, color, height = 1) => {
    if (endMs < startMs) return [];
    const width = Math.max(toX(endMs) - toX(event.time_ms), MIN_MARK_WIDTH);
    const x = Math.min(toX(event.time_ms), WIDTH - width);
    const title = createShape("title", {}, `${formatTime(event.time_ms)}: ${event.description}`);
    return createShape("rect", { x, width, y: 1 - height, height, class: color }, title);
  };
  const stalls = events.filter((event) => event.type === "stall");
  const levels = listSpans(events, (event) => event.type === "feed", knownMs).filter(({ event }) => event.max_age_ms);
  const getAgeMs = (event) => event.max_age_ms ?? event.duration_ms;
  const feedStalls = stalls.filter((event) => !event.is_idle);
  const maxAgeMs = Math.max(2000, ...[...feedStalls, ...levels.map(({ event }) => event)].map(getAgeMs));
  const toHeight = (event) => Math.log(getAgeMs(event) / MIN_AGE_MS) / Math.log(maxAgeMs / MIN_AGE_MS);
  const lanes = renderLane(`Feed age, up to ${formatDelay(maxAgeMs)}`, "age", [
    ...levels.flatMap((span) => renderMark(span, span.event.max_age_ms > 1000 ? "weak" : "good", toHeight(span.event))),
    ...feedStalls.flatMap((event) => renderMark({ event, endMs: event.time_ms + event.duration_ms }, "bad", toHeight(event))),
  ]);
  for (const link of [...new Set(events.flatMap((event) => event.link ?? []))].sort()) {
    const spans = listSpans(events, (event) => event.link === link, knownMs);
    lanes.push(...renderLane(link, "bar", spans.flatMap((span) => renderMark(span, getLinkColor(span.event)))));
  }
  const backups = listSpans(events, (event) => event.type === "backup", knownMs).filter(({ event }) => event.in_use);
  lanes.push(...renderLane("Backup in use", "bar", backups.flatMap((span) => renderMark(span, "weak"))));
  const others = events.filter((event) => ["route", "service", "agent"].includes(event.type));
  lanes.push(...renderLane("Route, service, agent", "bar", others.flatMap((event) => renderMark({ event, endMs: event.time_ms }, "change"))));
  const axis = [startMs, nowMs].map((timeMs) => createElement("small", "", formatTime(timeMs)));
  lanes.push(createElement("span", ""), createElement("span", "axis", ...axis));

  const lines = stalls.slice(-MAX_LISTED_COUNT).reverse().map((event) => `${formatTime(event.time_ms)}: ${event.description}`);
  if (stalls.length > MAX_LISTED_COUNT) lines.push(`${stalls.length - MAX_LISTED_COUNT} earlier stalls; trenza events lists all`);
  if (stalls.length === 0) lines.push("No stall in this period");
  return [createElement("div", "lanes", ...lanes), createElement("ul", "stalls", ...lines.map((line) => createElement("li", "", line)))];
}
