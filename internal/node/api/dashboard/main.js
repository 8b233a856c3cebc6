// Polls the node's public routes. The page opens no event stream, because a browser
// has only six connections to one host for all its tabs.

const POLL_MILLISECONDS = 2000;
const HIDDEN_POLL_MILLISECONDS = 30000;

// pollNode reads only the node's health for the title of a hidden tab, because
// reading the coverage makes the node dial members.
async function pollNode() {
  const node = await fetchJSON("v1/node");
  renderNode(node);
  if (document.hidden) return;
  // A part that fails, as on a stalled disk, must not hide the problem that the node reports.
  await Promise.all([
    // Without a peer, the node knows nothing about the network's present state.
    trackUpdate(".coverage, .margin, .failures", fetchJSON("v1/coverage").then((coverage) => renderCoverage(node, coverage)), node.peer_count === 0),
    trackUpdate(".traffic, #tile-bandwidth", fetchBody("metrics", "text").then(addTrafficSample).then(renderTraffic)),
    trackUpdate(".timeline", updateTimeline(node)),
    trackUpdate("#round-details", updateRoundView()),
  ]);
}

// trackUpdate marks the elements for selector as stale if the promise update fails, or if isStale is true.
async function trackUpdate(selector, update, isStale = false) {
  try {
    await update;
    markStale(selector, isStale);
  } catch (error) {
    markStale(selector, true);
    if (!(error instanceof RequestError)) console.error(error);
  }
}

function renderOutage(error) {
  renderHealth("unanswered", `Check that it is running. The figures below are out of date. (${error.message})`, []);
  renderRound("", HEALTH_STATEMENTS.unanswered);
}

function waitForNextPoll() {
  return new Promise((resolve) => {
    document.onvisibilitychange = resolve;
    setTimeout(resolve, document.hidden ? HIDDEN_POLL_MILLISECONDS : POLL_MILLISECONDS);
  });
}

async function runDashboard() {
  startCoverage();
  startRounds();
  for (;;) {
    await pollNode().catch(renderOutage);
    await waitForNextPoll();
  }
}

runDashboard();
