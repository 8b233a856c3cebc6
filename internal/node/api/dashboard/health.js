// The statement on the node's health, its problems and its tiles.

const HEALTH_STATEMENTS = {
  healthy: "This node is healthy.",
  starting: "This node is starting.",
  degraded: "This node works, but something needs attention.",
  failing: "This node is not working.",
  unanswered: "This node does not answer.",
};
const REACHABILITY_LABELS = {
  local: "local addresses only",
  public: "has a public address",
  relayed: "reachable through NAT",
  unreachable: "others cannot connect",
};
const MAX_LISTED_COLUMN_COUNT = 16;

function renderHealth(health, detail, problems) {
  getElement("health").dataset.state = health;
  document.title = `Colonnade: ${health}`;
  markStale("main, #version", health === "unanswered");
  setText(getElement("health-statement"), problems[0]?.code === "data_lost" ? "Published data cannot be recovered." : HEALTH_STATEMENTS[health]);
  setText(getElement("health-detail"), detail);
  updateChildren(getElement("problems"), problems.map((problem) => createElement("li", problem.severity, problem.message, createElement("span", "", problem.remedy))));
}

function describeHealth(node) {
  switch (node.health) {
    case "healthy": return node.advertised_columns
      ? `It is connected and up to date, and stores these columns of every round: ${formatColumns(node.advertised_columns)}.`
      : "It is connected, and asks the members which columns it has advertised.";
    case "starting": return "It is connecting to peers to learn the newest round.";
    default: return "";
  }
}

function renderNode(node) {
  renderHealth(node.health, describeHealth(node), node.problems);
  renderPublisher(node);
  setText(getElement("role"), node.role === "full" ? "full custody" : node.role);
  setText(getElement("node-id"), node.node_id);
  setText(getElement("version"), `version ${node.version}, up ${formatDuration(node.uptime_seconds)}`);
  renderTile("round", formatCount(node.latest_round), node.is_caught_up ? `kept from round ${formatCount(node.oldest_round)}` : "may be out of date");
  const columns = node.advertised_columns;
  if (columns) {
    renderTile("custody", `${columns.length} columns`, columns.length <= MAX_LISTED_COLUMN_COUNT ? formatColumns(columns) : `of ${COLUMN_COUNT}, outlined below`);
  } else {
    renderTile("custody", "–", "not known yet");
  }
  if (node.missing_column_count === 0) {
    renderTile("backfill", "Complete", "no column is missing");
  } else if (!node.is_caught_up) {
    renderTile("backfill", "–", "not known yet");
  } else {
    const estimate = node.backfill_seconds > 0 ? `about ${formatDuration(node.backfill_seconds)}` : "no time estimate yet";
    const { downloaded_bytes: downloaded, remaining_bytes: remaining } = node.backfill;
    if (remaining > 0) {
      renderTile("backfill", `${Math.floor(100 * downloaded / (downloaded + remaining))}%`, `${formatScaled(remaining, "B")} left, ${estimate}`);
    } else {
      renderTile("backfill", `${formatCount(node.missing_column_count)} left`, estimate);
    }
  }
  renderTile("peers", formatCount(node.peer_count), `${formatCount(node.directory_record_count)} members; ${REACHABILITY_LABELS[node.reachability] ?? node.reachability}`);
  const formatRate = (mbit) => mbit > 0 ? formatScaled(mbit * 1e6, "bit/s") : "–";
  renderTile("link", formatRate(node.measured_downlink_mbit),
    node.measured_downlink_mbit > 0 || node.measured_uplink_mbit > 0 ? `down; ${formatRate(node.measured_uplink_mbit)} up` : "not measured");
  const describeBudget = (bytes) => bytes > 0 ? `; budget ${formatScaled(bytes, "B")}` : "";
  const monthEnd = new Date(node.traffic.month_end).toLocaleDateString("en-US", {month: "short", day: "numeric", timeZone: "UTC"}).replace(" ", "\u00a0");
  renderTile("month", formatScaled(node.traffic.used_bytes, "B"),
    `about ${formatScaled(node.traffic.forecast_bytes, "B")} by ${monthEnd}${describeBudget(node.traffic.budget_bytes)}`);
  renderTile("disk", formatScaled(node.disk_used_bytes, "B"),
    `grows to ${formatScaled(Math.max(node.disk_used_bytes, node.disk_required_bytes), "B")}; ${formatScaled(node.disk_free_bytes, "B")} free${describeBudget(node.disk_budget_bytes)}`);
}
