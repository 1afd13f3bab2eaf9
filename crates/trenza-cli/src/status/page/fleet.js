// Polls one page of vehicles. Values reach the document only as text nodes.
const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;

const getElement = (id) => document.getElementById(id);
const parameters = new URLSearchParams(location.search);
let page = Math.max(0, parseInt(parameters.get("page"), 10) || 0);
let latestRequestId = 0;
let refreshTimer;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function formatRate(bitsPerSecond) {
  return bitsPerSecond < 1e6
    ? `${Math.round(bitsPerSecond / 1e3)} kbit/s`
    : `${(bitsPerSecond / 1e6).toFixed(1)} Mbit/s`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

function renderLink(link) {
  const address = link.remote.replace(/:\d+$/, "") + (link.backup ? " (backup)" : "");
  const quality = [
    `${Math.round(link.rtt_ms)} ms`,
    `${(link.loss_rate * 100).toFixed(1)}%`,
    formatRate(link.receive_bits_per_s),
  ].join(", ");
  const isWorking = link.state === "healthy" || link.state === "suspect";
  const summary = createElement("b", "", isWorking ? quality : link.state);
  return createElement("span", `badge link ${link.state}`, address, summary);
}

function renderVehicle(vehicle) {
  const state = createElement("span", `badge ${vehicle.state}`, vehicle.state);
  const duration = createElement("small", "", ` ${formatDuration(vehicle.state_duration_s)}`);
  return createElement(
    "tr",
    "",
    createElement("td", "name", vehicle.name),
    createElement("td", "", state, duration),
    createElement("td", "number", vehicle.stall_count),
    createElement("td", "number", formatRate(vehicle.receive_bits_per_s)),
    createElement("td", "number", formatRate(vehicle.send_bits_per_s)),
    createElement("td", "", ...vehicle.links.map(renderLink)),
  );
}

function renderFleet(fleet) {
  page = fleet.page;
  getElement("node").textContent = `node ${fleet.node_id}${fleet.draining ? ", draining" : ""}`;
  getElement("counts").replaceChildren(
    ...fleet.counts.map(([state, count]) =>
      createElement("span", `badge ${count > 0 ? state : ""}`, `${count} ${state}`),
    ),
  );
  getElement("position").textContent = `Page ${page + 1} of ${fleet.page_count}`;
  getElement("previous").disabled = page === 0;
  getElement("next").disabled = page + 1 === fleet.page_count;
  getElement("empty").hidden = fleet.match_count > 0;
  getElement("vehicles").replaceChildren(...fleet.vehicles.map(renderVehicle));
}

async function fetchFleet(query) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`fleet.json?${query}`, { signal, cache: "no-store" });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

function buildQuery() {
  return new URLSearchParams({ filter: getElement("filter").value, page });
}

async function refreshFleet() {
  clearTimeout(refreshTimer);
  const requestId = ++latestRequestId;
  const result = await fetchFleet(buildQuery()).catch((error) => ({ error }));
  if (requestId !== latestRequestId) return;
  getElement("error").hidden = !result.error;
  if (result.error) {
    getElement("error").textContent =
      `The gateway does not answer (${result.error.message}). The table is out of date.`;
  } else {
    renderFleet(result);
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
