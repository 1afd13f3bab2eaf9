// Polls one page of vehicles, and updates the document in place.
import { createElement, isCurrent, renderNode, renderNodeLinks, renderVehicle } from "./render.js";
import { PERIODS, renderTimeline } from "./timeline.js";

const REFRESH_INTERVAL_MS = 1000;
const TIMELINE_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 3000;
// The gateway shows its last page for any index up to this one.
const MAX_PAGE_INDEX = 1e6;

const getElement = (id) => document.getElementById(id);
const parameters = new URLSearchParams(location.search);
let page = Math.min(Math.max(0, parseInt(parameters.get("page"), 10) || 0), MAX_PAGE_INDEX);
// The states that are listed; none means all.
const selectedStates = new Set(parameters.get("state")?.split(",").filter(Boolean));
// The latest answer, whose nodes are offered once this one fails.
let latestFleet;
let latestRequestId = 0;
let refreshTimer;
// The listed vehicles' elements, by name.
let rows = new Map();

// Makes the children of `parent` equal to `children`, but keeps its nodes, which may be selected or focused.
function updateChildren(parent, children) {
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(child);
    } else if (child.nodeType === Node.TEXT_NODE) {
      if (existing.data !== child.data) existing.data = child.data;
    } else {
      if (existing.className !== child.className) existing.className = child.className;
      updateChildren(existing, [...child.childNodes]);
    }
  });
}

// Moving a row or changing a text drops the selection and the focus in it, so this restores them.
function preserveSelection(updateDocument) {
  const selection = getSelection();
  const listEnds = () => [selection.anchorNode, selection.anchorOffset, selection.focusNode, selection.focusOffset];
  const [focused, ends, isCollapsed] = [document.activeElement, listEnds(), selection.isCollapsed];
  updateDocument();
  if (focused !== document.activeElement) focused.focus({ preventScroll: true });
  if (isCollapsed || listEnds().every((value, index) => value === ends[index])) return;
  const [anchor, anchorOffset, focus, focusOffset] = ends;
  const clampOffset = (node, offset) => Math.min(offset, node.length ?? node.childNodes.length);
  selection.setBaseAndExtent(anchor, clampOffset(anchor, anchorOffset), focus, clampOffset(focus, focusOffset));
}

function createRow() {
  const row = createElement("details", "vehicle", createElement("summary", ""), createElement("div", "details"));
  row.addEventListener("toggle", refreshFleet);
  return row;
}

function createTimeline(row) {
  const period = createElement("select", "", ...Object.entries(PERIODS).map(([label, lengthMs]) => new Option(label, lengthMs)));
  period.ariaLabel = "Period";
  period.value = PERIODS["1 h"];
  period.addEventListener("change", () => {
    row.timelineTimeMs = undefined;
    refreshFleet();
  });
  const heading = createElement("h2", "", "History of the last ", period);
  return row.appendChild(createElement("section", "timeline", heading, createElement("div", "")));
}

async function refreshTimeline(row, vehicle, nowMs) {
  if (Math.abs(nowMs - row.timelineTimeMs) < TIMELINE_INTERVAL_MS) return;
  row.timelineTimeMs = nowMs;
  const timeline = row.querySelector(".timeline") ?? createTimeline(row);
  const startMs = nowMs - Number(timeline.querySelector("select").value);
  const knownMs = isCurrent(vehicle) ? nowMs : vehicle.packet_time_ms;
  const children = await fetchJson("events.json", new URLSearchParams({ vehicle: vehicle.name, since_ms: startMs })).then(
    (events) => renderTimeline(events, startMs, nowMs, knownMs),
    (error) => [`The history is unavailable (${error.message}).`],
  );
  if (row.timelineTimeMs !== nowMs) return;
  // The lists keep their nodes, so that their text can be selected.
  const [drawing, list] = timeline.lastChild.children;
  if (!list || children.length === 1) return timeline.lastChild.replaceChildren(...children);
  drawing.replaceWith(children[0]);
  updateChildren(list, [...children[1].childNodes]);
}

function updateRows({ vehicles, time_ms: nowMs }) {
  const previousRows = rows;
  rows = new Map(vehicles.map(({ name }) => [name, previousRows.get(name) ?? createRow()]));
  for (const [name, row] of previousRows) if (!rows.has(name)) row.remove();
  const list = getElement("vehicles");
  vehicles.forEach((vehicle, index) => {
    const row = rows.get(vehicle.name);
    renderVehicle(vehicle, nowMs, row.open).forEach((part, index) => updateChildren(row.children[index], [...part.childNodes]));
    if (row.open) refreshTimeline(row, vehicle, nowMs);
    if (list.children[index] !== row) list.insertBefore(row, list.children[index] ?? null);
  });
}

function renderFleet(fleet) {
  [page, latestFleet] = [fleet.page, fleet];
  const renderCount = ([state, count]) => {
    const button = createElement("button", `badge ${count > 0 ? state : ""}`, `${count} ${state}`);
    button.addEventListener("click", () => {
      if (!selectedStates.delete(state)) selectedStates.add(state);
      showPage(0);
    });
    return button;
  };
  updateChildren(getElement("counts"), fleet.counts.map(renderCount));
  fleet.counts.forEach(([state], index) => (getElement("counts").children[index].ariaPressed = selectedStates.has(state)));
  updateChildren(getElement("nodes"), fleet.nodes.map((node) => renderNode(node, fleet)));
  updateChildren(getElement("position"), [new Text(`Page ${page + 1} of ${fleet.page_count}`)]);
  getElement("previous").disabled = page === 0;
  getElement("next").disabled = page + 1 === fleet.page_count;
  getElement("empty").hidden = fleet.match_count > 0;
  updateRows(fleet);
}

async function fetchJson(path, query) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`${path}?${query}`, { signal, cache: "no-store" });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

function buildQuery() {
  return new URLSearchParams({ filter: getElement("filter").value, state: [...selectedStates].join(), page });
}

async function refreshFleet() {
  clearTimeout(refreshTimer);
  const requestId = ++latestRequestId;
  const result = await fetchJson("fleet.json", buildQuery()).catch((error) => ({ error }));
  if (requestId !== latestRequestId) return;
  getElement("error").hidden = !result.error;
  const links = result.error ? renderNodeLinks(latestFleet, buildQuery()) : [];
  getElement("other-nodes").hidden = links.length === 0;
  if (links.length !== getElement("other-nodes").children.length) getElement("other-nodes").replaceChildren(...links);
  document.body.classList.toggle("outdated", Boolean(result.error));
  if (result.error) {
    getElement("error").textContent =
      `The gateway does not answer (${result.error.message}). The fleet's state is unknown; try another node.`;
  } else {
    preserveSelection(() => renderFleet(result));
  }
  refreshTimer = setTimeout(refreshFleet, REFRESH_INTERVAL_MS);
}

function showPage(index) {
  page = Math.max(0, index);
  history.replaceState(null, "", `?${buildQuery()}`);
  refreshFleet();
}

getElement("filter").value = parameters.get("filter") ?? "";
getElement("filter").addEventListener("input", () => showPage(0));
getElement("previous").addEventListener("click", () => showPage(page - 1));
getElement("next").addEventListener("click", () => showPage(page + 1));
refreshFleet();
