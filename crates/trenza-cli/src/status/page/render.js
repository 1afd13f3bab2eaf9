// Builds the elements that describe a vehicle or a node. Values reach them only as text nodes.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function formatQuantity(value, units) {
  const index = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), units.length - 1);
  return `${Number((value / 1000 ** index).toPrecision(3))} ${units[index]}`;
}

const formatBytes = (bytes) => formatQuantity(bytes, ["B", "kB", "MB", "GB", "TB"]);
const formatRate = (rate) => formatQuantity(rate, ["bit/s", "kbit/s", "Mbit/s"]);
const TIME_FORMAT = new Intl.DateTimeFormat([], { dateStyle: "medium", timeStyle: "medium" });
export const formatTime = (timeMs) => TIME_FORMAT.format(Math.min(Math.max(timeMs, 0), 1e15));

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.max(0, Math.floor(seconds))} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}

export function formatDelay(delayMs) {
  if (delayMs >= 10000) return formatDuration(delayMs / 1000);
  return `${(Math.max(1, Math.ceil(delayMs / 100)) / 10).toFixed(1)} s`;
}

const isWorking = (link) => link.state === "healthy" || link.state === "suspect";
export const isCurrent = (vehicle) => ["late", "degraded", "healthy"].includes(vehicle.state);
const hasReason = (vehicle, prefix) => vehicle.reasons.some((reason) => reason.startsWith(prefix));
// The latest report of such a vehicle is older than its fault.
const hasCurrentLinks = (vehicle) => isCurrent(vehicle) && !hasReason(vehicle, "packets arrive");

function describeFeed(vehicle) {
  const feed = vehicle.report?.feed;
  if (vehicle.state === "stalled" || feed?.error) return "no data arrives";
  if (vehicle.state === "offline") return "";
  if (!feed || !isCurrent(vehicle)) return "feed age unknown";
  if (vehicle.source_silence_s !== undefined) return `feed idle, last data ${formatDuration(vehicle.source_silence_s)} ago`;
  return feed.age_ms === null ? "feed idle" : `feed ${formatDelay(feed.age_ms)} old`;
}

// The feed's age ends at the last hop that confirms it, so a row says if nothing is known beyond that.
function describeService(vehicle) {
  const feed = isCurrent(vehicle) ? vehicle.report?.feed : undefined;
  const isShown = feed?.age_ms !== null && ["unverified", "overloaded"].includes(feed?.service_state);
  return isShown ? `service ${feed.service_state}` : "";
}

// A backup link is probed rarely, so it may have failed since its last answer.
function describeAnswer(link, reportAgeMs) {
  if (link.answer_age_ms === undefined) return "";
  return `, answered ${formatDuration((link.answer_age_ms + reportAgeMs) / 1000)} ago`;
}

function renderLink(link, reportAgeMs) {
  const color = isWorking(link) ? "healthy" : link.optional ? "" : "failed";
  const fault = link.state === "down" ? "down" : "no answer";
  const answer = describeAnswer(link, reportAgeMs);
  const summary = isWorking(link) ? `✓ ${link.name} ${link.rtt_ms} ms${answer}` : `✗ ${link.name} ${fault}`;
  return createElement("span", `badge link ${color}`, summary);
}

function describeLink(link) {
  const quality = [
    `${link.rtt_ms} ms`,
    `${(link.loss_rate * 100).toFixed(1)}% loss`,
    `sending ${formatRate(link.receive_bits_per_s)}`,
  ];
  const facts = [link.state, link.reason ?? [], isWorking(link) ? quality : []].flat();
  return `${link.name}${link.backup ? " (backup)" : ""}: ${facts.join(", ")}`;
}

function describeUsage([link, { sent_bytes: sent, received_bytes: received }]) {
  return `${link}: ${formatBytes(sent + received)} (${formatBytes(sent)} sent)`;
}

function listSections(vehicle, nowMs) {
  const { report, report_time_ms: reportMs } = vehicle;
  const formatAge = (timeMs) => `${formatDuration((nowMs - timeMs) / 1000)} ago`;
  const links = [hasCurrentLinks(vehicle) ? "Links" : "Links, last known", vehicle.links.map(describeLink)];
  const facts = [`Node ${vehicle.node_id}`, `Last heard ${formatTime(vehicle.packet_time_ms)}`];
  if (!report) return [links, ["Vehicle", [...facts, "Its agent sends no reports"]]];
  const expiryTime = formatTime(reportMs + report.certificate_expires_in_s * 1000);
  const expiry = hasReason(vehicle, "refused") ? "Certificate refused" : `Certificate valid until ${expiryTime}`;
  // A row that an earlier release has saved has no uptime.
  const start = report.uptime_ms === 0 ? "" : ` ${formatAge(reportMs - report.uptime_ms)}`;
  const stalls = `Stalls: ${report.stall_count} since its agent started${start}`;
  const months = Object.entries(report.usage).reverse();
  return [
    links,
    ...months.map(([month, usage]) => [`Data in ${month}`, Object.entries(usage).map(describeUsage)]),
    ["Vehicle", [...facts, `Reported ${formatAge(reportMs)}`, stalls, expiry]],
  ];
}

function renderSection([title, lines]) {
  const list = createElement("ul", "", ...lines.map((line) => createElement("li", "", line)));
  return createElement("section", "", createElement("h2", "", title), list);
}

// A stall of the last ten minutes explains a complaint about a feed that is timely again.
function describeRecentStall(vehicle, nowMs) {
  const stall = vehicle.report?.stalls[0];
  if (!stall || !["degraded", "healthy"].includes(vehicle.state)) return [];
  const ageS = (nowMs - vehicle.report_time_ms + stall.age_ms - stall.duration_ms) / 1000;
  return ageS < 600 ? [`a stall of ${formatDelay(stall.duration_ms)} ended ${formatDuration(ageS)} ago`] : [];
}

export function renderVehicle(vehicle, nowMs, isOpen) {
  const state = createElement("span", `badge ${vehicle.state}`, vehicle.state);
  const duration = createElement("small", "", ` for ${formatDuration(vehicle.state_duration_s)}`);
  const reasons = [...vehicle.reasons, ...describeRecentStall(vehicle, nowMs)];
  const links = hasCurrentLinks(vehicle) ? vehicle.links : [];
  const summary = createElement(
    "summary",
    "",
    createElement("b", "name", vehicle.name),
    createElement("span", "state", state, duration),
    createElement("span", "feed", describeFeed(vehicle)),
    createElement("small", "service", describeService(vehicle)),
    createElement("span", "reasons", reasons.join("\n")),
    createElement("span", "links", ...links.map((link) => renderLink(link, nowMs - vehicle.report_time_ms))),
  );
  const sections = isOpen ? listSections(vehicle, nowMs).map(renderSection) : [];
  return [summary, createElement("div", "details", ...sections)];
}

// Links to the pages of the other nodes that last answered, with the same search.
export function renderNodeLinks(fleet, query) {
  return (fleet?.nodes ?? []).filter((node) => node.page_address && node.answering).map((node) => {
    const link = createElement("a", "", `Node ${node.node_id}${node.site ? ` (${node.site})` : ""}`);
    link.href = `http://${node.page_address}/?${query}`;
    return link;
  });
}

export function renderNode(node, fleet) {
  const name = `Node ${node.node_id ?? `at ${node.address}`}${node.site ? ` (${node.site})` : ""}`;
  const age = node.data_age_s === null ? "no data" : `data ${formatDuration(node.data_age_s)} old`;
  if (node.data_age_s === null && !node.error) return createElement("span", "badge", `${name}: not polled yet`);
  if (!node.answering) return createElement("span", "badge failed", `✗ ${name} does not answer: ${age}`);
  const ownText = fleet.draining ? "this node, draining" : "this node";
  return createElement("span", "badge", `✓ ${name}: ${node.node_id === fleet.node_id ? ownText : age}`);
}
