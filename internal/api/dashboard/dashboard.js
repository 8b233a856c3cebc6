// The dashboard reads only the node's public routes. Text from the node and its
// peers reaches the page as text nodes; the page's policy rejects any other way.
"use strict";

const POLL_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 10000;
const TIMELINE_ROUND_COUNT = 60;
const TRAFFIC_SECONDS = 120;
const RATE_SECONDS = 60;
const MAX_FAILURE_ROWS = 100;
const COLUMN_COUNT = 128;
const DATA_COLUMN_COUNT = 64;
const FINDINGS = {
  invalid: "Sent invalid data",
  refused: "Refused data that it advertises",
  backfilling: "Lacks data that it advertises",
  silent: "Does not answer reads",
  unreachable: "Cannot be reached",
};

// rounds maps a round number to its verdict. traffic holds counter samples, oldest first.
const state = {node: null, coverage: null, view: "live", rounds: new Map(), traffic: []};

const getElement = (id) => document.getElementById(id);

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

// updateChildren leaves equal content in the page, so that a selection survives a poll.
function updateChildren(parent, children) {
  const isEqual = children.length === parent.children.length && children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (!isEqual) parent.replaceChildren(...children);
}

function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

const formatCount = (count) => count.toLocaleString("en-US");

function formatScaled(value, unit) {
  const prefixes = ["", "k", "M", "G", "T"];
  const power = Math.min(prefixes.length - 1, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${Number((value / 1000 ** power).toPrecision(3))} ${prefixes[power]}${unit}`;
}

function formatDuration(seconds) {
  const [length, unit] = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]].find(([length]) => seconds >= length) ?? [0.001, "ms"];
  return `${Number((seconds / length).toPrecision(unit === "ms" ? 3 : 2))} ${unit}`;
}

// getAxisMaximum rounds value up to 1, 2 or 5 times a power of ten.
function getAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= value);
}

function renderAxis(id, maximum, format) {
  updateChildren(getElement(id), [format(maximum), format(maximum / 2), "0"].map((label) => createElement("span", "", label)));
}

function renderTile(name, value, detail) {
  setText(getElement(`tile-${name}`).querySelector("strong"), value);
  setText(getElement(`tile-${name}`).querySelector("p"), detail);
}

function renderNode(node) {
  setText(getElement("role"), node.role === "full" ? "full custody" : node.role);
  setText(getElement("node-id"), node.node_id);
  renderTile("round", formatCount(node.latest_round), node.is_caught_up ? `retained from round ${formatCount(node.oldest_round)}` : "catching up on headers");
  renderTile("custody", `${node.advertised_columns.length} columns`, `${node.required_group_count} required, of ${COLUMN_COUNT}`);
  if (node.missing_column_count === 0) {
    renderTile("backfill", "Complete", "no column is missing");
  } else {
    const estimate = node.backfill_seconds > 0 ? `about ${formatDuration(node.backfill_seconds)}` : "no time estimate yet";
    renderTile("backfill", `${formatCount(node.missing_column_count)} left`, estimate);
  }
  renderTile("peers", formatCount(node.peer_count), `${formatCount(node.directory_record_count)} members, ${node.reachability}`);
  renderTile("disk", formatScaled(node.disk_used_bytes, "B"),
    `${formatScaled(node.disk_required_bytes, "B")} needed, ${formatScaled(node.disk_free_bytes, "B")} free`);
  updateChildren(getElement("problems"), node.problems.map((problem) => createElement("li", "", problem.message, createElement("span", "", problem.remedy))));
}

function renderHeatMap() {
  const counts = state.coverage.columns.map((column) => column[state.view]);
  const highest = Math.max(1, ...counts);
  const lowest = Math.min(highest, ...counts.filter((count) => count > 0));
  const ownColumns = new Set(state.node.advertised_columns);
  for (const column of state.coverage.columns) {
    const cell = getElement("heat-map").children[column.index];
    const count = counts[column.index];
    setText(cell, String(count));
    cell.title = `Column ${column.index}: ${column.advertised} advertised, ${column.live} live, ${column.audited} audited, ${column.failed} failed`;
    cell.style.setProperty("--level", `${highest > lowest ? 100 * Math.max(0, count - lowest) / (highest - lowest) : 100}%`);
    cell.classList.toggle("empty", count === 0);
    cell.classList.toggle("own", ownColumns.has(column.index));
    cell.classList.toggle("failed", column.failed > 0);
  }
  setText(getElement("scale-low"), String(lowest));
  setText(getElement("scale-high"), String(highest));
}

function renderMargin({members, audited_margin: audited, presumed_margin: presumed, full_custody_count: fullCount}) {
  const [className, figure, caption] =
    presumed.column_count < 0 ? ["bad", "None", "Too few columns have a working custodian."] :
    audited.column_count < 0 ? ["warning", "–", "Spot checks have not covered 64 columns yet."] :
    ["", formatCount(audited.custodian_count), "audited members can be lost, whichever they are."];
  getElement("margin-custodians").className = className;
  setText(getElement("margin-custodians"), figure);
  setText(getElement("margin-caption"), caption);
  const countColumns = (margin) => margin.column_count + DATA_COLUMN_COUNT;
  getElement("meter-audited").style.width = `${100 * countColumns(audited) / COLUMN_COUNT}%`;
  getElement("meter-presumed").style.width = `${100 * countColumns(presumed) / COLUMN_COUNT}%`;
  const details = [
    ["Columns with an audited custodian", countColumns(audited)],
    ["Members advertised", members.advertised],
    ["Members with every column", fullCount],
    ["Members live", members.live],
    ["Members audited", members.audited],
    ["Members not checked yet", members.advertised - members.audited - members.failed],
  ];
  updateChildren(getElement("margin-details"), details.flatMap(([term, count]) => [createElement("dt", "", term), createElement("dd", "", formatCount(count))]));
}

function createFailureRow(failure) {
  const position = failure.cell ? `: round ${failure.cell.round}, column ${failure.cell.column}` : "";
  const badge = createElement("span", `badge ${failure.reason === "unreachable" ? "down" : "bad"}`,
    failure.reason === "unreachable" ? "down" : `${failure.is_live ? "up" : "down"}, ${failure.reason}`);
  const cells = [badge, createElement("code", "", failure.node_id), FINDINGS[failure.reason] + position,
    createElement("code", "", failure.addresses[0] ?? ""), new Date(failure.checked_at).toLocaleTimeString("en-GB")];
  const row = createElement("tr", "", ...cells.map((content) => createElement("td", "", content)));
  Object.assign(row.dataset, {nodeId: failure.node_id, reason: failure.reason});
  return row;
}

function renderFailures(failures) {
  const downCount = failures.filter((failure) => failure.reason === "unreachable").length;
  const truncation = failures.length > MAX_FAILURE_ROWS ? `; the first ${MAX_FAILURE_ROWS} are shown` : "";
  setText(getElement("failure-summary"), failures.length === 0 ? "None so far" : `${failures.length - downCount} failed a spot check, ${downCount} down${truncation}`);
  getElement("failures").hidden = failures.length === 0;
  updateChildren(getElement("failures").tBodies[0], failures.slice(0, MAX_FAILURE_ROWS).map(createFailureRow));
}

const getLatency = (verdict) => Math.max(0, Date.parse(verdict.accepted_at) - Date.parse(verdict.released_at)) / 1000;

function renderTimeline() {
  const last = Math.max(state.node?.latest_round ?? 0, ...state.rounds.keys());
  const first = last - TIMELINE_ROUND_COUNT + 1;
  for (const number of state.rounds.keys()) {
    if (number < first) state.rounds.delete(number);
  }
  const latencies = [...state.rounds.values()].filter((verdict) => verdict.status === "accepted").map(getLatency).sort((a, b) => a - b);
  const maximum = getAxisMaximum(Math.max(0.01, ...latencies));
  updateChildren(getElement("rounds"), Array.from({length: TIMELINE_ROUND_COUNT}, (_, index) => {
    const verdict = state.rounds.get(first + index);
    const bar = createElement("div", verdict?.status ?? "");
    if (verdict) bar.title = `Round ${verdict.round}: ${verdict.status}`;
    if (verdict?.status === "accepted") {
      bar.title += ` after ${formatDuration(getLatency(verdict))}`;
      bar.style.height = `${100 * getLatency(verdict) / maximum}%`;
    }
    return bar;
  }));
  renderAxis("latency-axis", maximum, formatDuration);
  setText(getElement("first-round"), first > 0 ? `round ${formatCount(first)}` : "");
  setText(getElement("last-round"), last > 0 ? `round ${formatCount(last)}` : "");
  setText(getElement("latency-summary"), latencies.length === 0 ? "No accepted round yet" :
    `${latencies.length} accepted, median ${formatDuration(latencies[latencies.length >> 1])}, slowest ${formatDuration(latencies.at(-1))}`);
}

// sumMetric adds up the series of one metric in Prometheus's text format.
function sumMetric(text, name) {
  return text.split("\n").filter((line) => line.startsWith(`${name}{`)).reduce((sum, line) => sum + Number(line.split(" ").at(-1)), 0);
}

function addTrafficSample(metrics) {
  const sample = {seconds: performance.now() / 1000, received: sumMetric(metrics, "colonnade_received_bytes_total"), sent: sumMetric(metrics, "colonnade_sent_bytes_total")};
  // A sample above the new one is from before a restart of the node.
  state.traffic = [...state.traffic.filter((old) => sample.seconds - old.seconds <= TRAFFIC_SECONDS && old.received <= sample.received && old.sent <= sample.sent), sample];
}

function renderTraffic() {
  const samples = state.traffic;
  const newest = samples.at(-1);
  if (samples.length < 2) return renderTile("bandwidth", "–", "measuring");
  const getRate = (from, to, direction) => 8 * (to[direction] - from[direction]) / (to.seconds - from.seconds);
  const listRates = (direction) => samples.slice(1).map((sample, index) => getRate(samples[index], sample, direction));
  const maximum = getAxisMaximum(Math.max(1000, ...listRates("received"), ...listRates("sent")));
  const getX = (sample) => 100 - 100 * (newest.seconds - sample.seconds) / TRAFFIC_SECONDS;
  for (const direction of ["received", "sent"]) {
    const points = listRates(direction).map((rate, index) => `${getX(samples[index + 1])},${100 - 100 * rate / maximum}`);
    getElement(`${direction}-area`).setAttribute("points", `${getX(samples[0])},100 ${points.join(" ")} 100,100`);
  }
  const formatRate = (rate) => formatScaled(rate, "bit/s");
  renderAxis("traffic-axis", maximum, formatRate);
  const oldest = samples.find((sample) => sample === samples.at(-2) || newest.seconds - sample.seconds <= RATE_SECONDS);
  renderTile("bandwidth", formatRate(getRate(oldest, newest, "received")), `received; ${formatRate(getRate(oldest, newest, "sent"))} sent`);
}

async function fetchRoute(path) {
  const response = await fetch(path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS)});
  if (!response.ok && response.status !== 410) throw new Error(`${path} answered ${response.status}`);
  return response;
}

const fetchJSON = async (path) => (await fetchRoute(path)).json();

// recordVerdict ignores a reply that an acceptance on the event stream has overtaken.
function recordVerdict(verdict) {
  if (verdict.status && state.rounds.get(verdict.round)?.status !== "accepted") state.rounds.set(verdict.round, verdict);
}

// loadVerdicts fills the gaps that the event stream left. It stops at an older
// pending round, because asking for a round from before the node joined makes
// the node download samples of it.
async function loadVerdicts({latest_round: last, oldest_round: oldest}) {
  for (let number = last; number >= Math.max(1, oldest, last - TIMELINE_ROUND_COUNT + 1); number--) {
    if (state.rounds.get(number)?.status !== "accepted") recordVerdict(await fetchJSON(`v1/rounds/${number}`));
    if (number < last - 1 && state.rounds.get(number)?.status === "pending" && !state.rounds.has(number - 1)) {
      state.rounds.delete(number);
      return;
    }
  }
}

function renderConnection(error) {
  setText(getElement("connection"), error ? `No answer from the node: ${error.message}` : "Live");
  getElement("connection").className = error ? "" : "good";
  document.querySelector("main").className = error ? "stale" : "";
}

async function pollNode() {
  try {
    let metrics;
    [state.node, state.coverage, metrics] = await Promise.all([fetchJSON("v1/node"), fetchJSON("v1/coverage"), fetchRoute("metrics").then((response) => response.text())]);
    addTrafficSample(metrics);
    renderNode(state.node);
    renderHeatMap();
    renderMargin(state.coverage);
    renderFailures(state.coverage.failures);
    renderTraffic();
    await loadVerdicts(state.node);
    renderTimeline();
    renderConnection(null);
  } catch (error) {
    renderConnection(error);
  }
  setTimeout(pollNode, POLL_MILLISECONDS);
}

function selectView(selected) {
  state.view = selected.dataset.view;
  for (const button of getElement("views").children) button.setAttribute("aria-pressed", button === selected);
  if (state.coverage) renderHeatMap();
}

function startDashboard() {
  for (let index = 0; index < COLUMN_COUNT; index++) {
    const cell = getElement("heat-map").appendChild(createElement("div", ""));
    cell.dataset.index = index;
    cell.addEventListener("pointerenter", () => setText(getElement("column-detail"), cell.title));
  }
  for (const button of getElement("views").children) button.addEventListener("click", () => selectView(button));
  new EventSource("v1/events").addEventListener("verdict", (event) => {
    recordVerdict(JSON.parse(event.data));
    renderTimeline();
  });
  pollNode();
}

startDashboard();
