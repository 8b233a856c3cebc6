// The tiles that only a publisher shows.

const PUBLISHER_STATES = {
  active: ["Active", "signs rounds and takes submissions"],
  standby: ["Standby", "waits while another publisher's lease lasts"],
  electing: ["Electing", "asks the committee for a term"],
};
const STALL_LABELS = {
  disk_failure: "its disk fails",
  encoder_failure: "its encoder fails",
  reading_chain: "reads earlier rounds",
  not_sealed: "waits for custodians to sign",
  not_certified: "waits for a certificate",
  not_committed: "waits for the committee's votes",
};

function describePublisher({publisher, problems}) {
  const hasProblem = (...codes) => problems.some((problem) => codes.includes(problem.code));
  if (hasProblem("publisher_key_revoked")) return ["Revoked", "cannot publish with its key"];
  if (publisher.state === "active" && hasProblem("not_acknowledging", "too_few_members")) {
    return ["Stalled", STALL_LABELS[publisher.stall] ?? "acknowledges nothing"];
  }
  return PUBLISHER_STATES[publisher.state];
}

function renderPublisher(node) {
  const {publisher} = node;
  getElement("publisher").hidden = !publisher;
  if (!publisher) return;
  renderTile("state", ...describePublisher(node));
  if (publisher.last_acknowledged_round) {
    renderTile("acknowledged", `Round ${formatCount(publisher.last_acknowledged_round)}`, new Date(publisher.last_acknowledged_at).toLocaleString());
  } else {
    renderTile("acknowledged", "None", "within the last hour");
  }
  renderTile("queue", publisher.queued_count === 0 ? "Empty" : formatScaled(node.queued_bytes, "B"), publisher.queued_count === 0 ?
    "no submission waits" : `${formatCount(publisher.queued_count)} waiting, the oldest for ${formatDuration(publisher.oldest_queued_seconds)}`);
}
