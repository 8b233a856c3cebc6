// The timeline of recent rounds, and the view of one round.

const MAX_TIMELINE_ROUND_COUNT = 60;
// A bar must be wide enough for a finger on a touch screen.
const getMinBarPixels = () => matchMedia("(pointer: coarse)").matches ? 24 : 12;

// An acceptance is read again after this time, because disk damage can remove any one verdict.
const VERDICT_LIFETIME_MILLISECONDS = 60000;

// verdicts and bars map a round number to its verdict, with the time readAt, and to its button.
const timeline = {verdicts: new Map(), bars: new Map(), latestRound: 0};
// openRound is the number of the round whose view is open, or 0.
let openRound = 0;

const getLatency = (verdict) => Math.max(0, Date.parse(verdict.accepted_at) - Date.parse(verdict.released_at)) / 1000;
const getRoundKind = (verdict) => verdict.is_catch_up ? "catch-up" : verdict.status;

function describeVerdict(verdict) {
  switch (getRoundKind(verdict)) {
    case "accepted": return `accepted after ${formatDuration(getLatency(verdict))}`;
    case "catch-up": return `accepted in catch-up, ${formatDuration(getLatency(verdict))} after its release`;
    case "unavailable": return "unavailable: this node could not verify its columns and samples in time";
    default:
      if (verdict.sampled_at) return "pending: this node has its columns and samples, and waits for the publisher's seal";
      return verdict.header_hash ? "pending: this node is fetching its columns and samples" : "pending: this node has not seen its header";
  }
}

// fetchVerdict returns a reply without a status if the round has expired or is unreadable.
async function fetchVerdict(number) {
  const reply = await fetchReply(`v1/rounds/${number}`);
  if (reply.error && !["expired", "backfilling"].includes(reply.error)) throw new RequestError(reply.message);
  return {...reply, readAt: performance.now()};
}

function deleteVerdicts(isDeleted) {
  for (const number of timeline.verdicts.keys()) {
    if (isDeleted(number)) timeline.verdicts.delete(number);
  }
}

// loadVerdicts stops at an older round that is not sampled, because asking for a round from
// before the node joined makes the node download samples of it.
async function loadVerdicts(first, last) {
  const {verdicts} = timeline;
  // A new publisher term or a new disk replaces the newest acceptance, if it replaces any.
  let isChainConfirmed = false;
  for (let number = last; number >= first; number--) {
    const cached = verdicts.get(number);
    const wasAccepted = cached?.status === "accepted";
    if (!wasAccepted || !isChainConfirmed || performance.now() - cached.readAt > VERDICT_LIFETIME_MILLISECONDS) {
      const verdict = await fetchVerdict(number);
      const isUnchanged = wasAccepted && verdict.header_hash === cached.header_hash && verdict.accepted_at === cached.accepted_at;
      if (wasAccepted && !isUnchanged) deleteVerdicts((other) => other < number);
      isChainConfirmed ||= isUnchanged;
      verdicts.set(number, verdict);
    }
    const {status, sampled_at: sampledAt} = verdicts.get(number);
    if (!status || number < last - 1 && status === "pending" && !sampledAt && !verdicts.has(number - 1)) {
      deleteVerdicts((other) => other <= number);
      return;
    }
  }
}

// renderBars keeps each round's button, so that focus and a click survive a poll.
function renderBars(first, maximum) {
  const {verdicts, bars} = timeline;
  const parent = getElement("rounds");
  for (const [number, bar] of bars) {
    if (verdicts.has(number)) continue;
    if (bar === document.activeElement) bar.nextElementSibling?.focus();
    bar.remove();
    bars.delete(number);
  }
  let nextBar = null;
  for (const verdict of [...verdicts.values()].sort((a, b) => b.round - a.round)) {
    if (!bars.has(verdict.round)) bars.set(verdict.round, parent.insertBefore(createElement("button", ""), nextBar));
    const bar = bars.get(verdict.round);
    bar.className = getRoundKind(verdict);
    bar.dataset.round = verdict.round;
    bar.title = bar.ariaLabel = `Round ${verdict.round}: ${describeVerdict(verdict)}`;
    bar.style.gridColumn = verdict.round - first + 1;
    bar.style.setProperty("--height", `${bar.className === "accepted" ? 100 * getLatency(verdict) / maximum : 100}%`);
    nextBar = bar;
  }
  if (!parent.contains(document.activeElement)) setTabStop(parent, parent.lastElementChild);
}

async function updateTimeline({latest_round: last, oldest_round: oldest}) {
  const roundCount = Math.max(1, Math.min(MAX_TIMELINE_ROUND_COUNT, Math.floor(getElement("rounds").clientWidth / getMinBarPixels())));
  const first = last - roundCount + 1;
  deleteVerdicts((number) => number < Math.max(first, oldest) || number > last);
  await loadVerdicts(Math.max(1, oldest, first), last);
  timeline.latestRound = getElement("round-number").max = last;
  const listVerdicts = (kind) => [...timeline.verdicts.values()].filter((verdict) => getRoundKind(verdict) === kind);
  const latencies = listVerdicts("accepted").map(getLatency).sort((a, b) => a - b);
  const maximum = getAxisMaximum(Math.max(0.01, ...latencies));
  getElement("rounds").style.setProperty("--count", roundCount);
  renderBars(first, maximum);
  renderAxis("latency-axis", maximum, formatDuration);
  setText(getElement("first-round"), first > 0 ? `round ${formatCount(first)}` : "");
  setText(getElement("last-round"), last > 0 ? `round ${formatCount(last)}` : "");
  const parts = ["catch-up", "unavailable", "pending"].filter((kind) => listVerdicts(kind).length > 0).map((kind) => `${listVerdicts(kind).length} ${kind}`);
  if (latencies.length > 0) {
    parts.unshift(`${latencies.length} accepted, median ${formatDuration(latencies[latencies.length >> 1])}, slowest ${formatDuration(latencies.at(-1))}`);
  }
  setText(getElement("latency-summary"), parts.join("; ") || "No recent round");
}

function describeCertificate(certificate) {
  if (!certificate) return "Loading.";
  if (certificate.error === "unavailable") return "No member that is up has supplied one.";
  if (certificate.error === "not_certified") return "This round has none yet.";
  if (certificate.error) return certificate.message;
  const {receipt_count: receiptCount, voter_count: voterCount, column_count: columnCount} = certificate.rounds[0];
  if (!receiptCount) return "This round is from a version that had no certificates.";
  return `${receiptCount} of ${voterCount} voters signed that they store ${columnCount} columns; recovery needs ${DATA_COLUMN_COUNT}.`;
}

function listRoundDetails(verdict, header, certificate) {
  const details = [];
  if (verdict.header_hash) details.push(["Released", new Date(verdict.released_at).toLocaleString()]);
  if (!header.error) details.push(["Rows of data", formatCount(header.row_count)]);
  if (verdict.status === "accepted") {
    details.push(["Columns stored", formatColumns(verdict.custody_columns)], ["Columns sampled", formatColumns(verdict.sampled_columns ?? []) || "none"]);
  }
  details.push(["Certificate", describeCertificate(certificate)]);
  for (const hash of verdict.variants ?? [verdict.header_hash ?? "not known"]) {
    details.push([verdict.variants && hash !== verdict.header_hash ? "Other header" : "Header hash", createElement("code", "", hash)]);
  }
  return details;
}

function renderRound(kind, statement, details = [], isCertified = false) {
  getElement("round-verdict").dataset.kind = kind;
  setText(getElement("round-verdict"), statement);
  renderDetails("round-details", details);
  Object.assign(getElement("certificate-link"), {hidden: !isCertified, href: `v1/rounds/${openRound}/certificate`, download: `round-${openRound}-certificate.json`});
}

async function updateRoundView() {
  const number = openRound;
  if (number === 0) return;
  const loadPart = (suffix) => fetchReply(`v1/rounds/${number}${suffix}`).catch((error) => ({error: "unanswered", message: `No answer: ${error.message}`}));
  // The search for a certificate that does not exist takes seconds, so it does not delay the first view.
  const certificateReply = loadPart("/certificate");
  const [verdict, header] = await Promise.all(["", "/header"].map(loadPart));
  if (number === openRound && getElement("round-details").childElementCount === 0) renderRoundReplies(verdict, header);
  const certificate = await certificateReply;
  if (number === openRound) renderRoundReplies(verdict, header, certificate);
}

// renderRoundReplies takes an undefined certificate for one that is still loading.
function renderRoundReplies(verdict, header, certificate) {
  if (verdict.error) {
    renderRound("", verdict.error === "expired" ? "This round is older than the retention window." : verdict.message);
  } else {
    renderRound(verdict.status, `This round ${verdict.status === "accepted" ? "was" : "is"} ${describeVerdict(verdict)}.`,
      listRoundDetails(verdict, header, certificate), Boolean(certificate && !certificate.error));
  }
}

function openRoundView(number) {
  if (number < 1 || number > timeline.latestRound) return;
  openRound = number;
  setText(getElement("round-title"), `Round ${formatCount(number)}`);
  renderRound("", "Loading.");
  if (!getElement("round-view").open) getElement("round-view").showModal();
  updateRoundView();
}

function startRounds() {
  enableArrowKeys(getElement("rounds"));
  getElement("rounds").addEventListener("click", (event) => openRoundView(Number(event.target.dataset.round ?? 0)));
  getElement("round-form").addEventListener("submit", (event) => {
    event.preventDefault();
    openRoundView(getElement("round-number").valueAsNumber);
  });
  getElement("previous-round").addEventListener("click", () => openRoundView(openRound - 1));
  getElement("next-round").addEventListener("click", () => openRoundView(openRound + 1));
  getElement("close-round").addEventListener("click", () => getElement("round-view").close());
  getElement("round-view").addEventListener("close", (event) => {
    if (!event.target.open) openRound = 0;
  });
}
