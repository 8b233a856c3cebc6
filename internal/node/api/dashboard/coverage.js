// The heat map of the columns, the margins and the members that failed.

const MAX_FAILURE_ROWS = 100;
const MAX_VERSION_ROWS = 5;
// A column with fewer custodians is thin, as in the alert rules.
const MIN_SAFE_CUSTODIAN_COUNT = 4;
// For this long after its start, a node's margins may rest on members that it has not yet tried to reach.
const FIRST_CONTACT_SECONDS = 45;
const FINDINGS = {
  invalid: "Sent invalid data",
  refused: "Refused data that it advertises",
  backfilling: "Lacks data that it advertises",
  silent: "Does not answer reads",
  unreachable: "Cannot be reached",
};

// selectedColumn is undefined until the user selects one.
const heatMap = {columns: [], ownColumns: [], view: "working", selectedColumn: undefined};

function describeColumn(column) {
  const own = heatMap.ownColumns.includes(column.index) ? ", stored by this node" : "";
  return `Column ${column.index}${own}: ${column.advertised} advertised, ${column.live} live, ${column.audited} audited, ${column.failed} failed`;
}

function renderHeatMap() {
  const counts = heatMap.columns.map((column) => heatMap.view === "working" ? column.advertised - column.failed : column[heatMap.view]);
  const lowest = MIN_SAFE_CUSTODIAN_COUNT;
  const highest = Math.max(2 * lowest, ...counts);
  const selectedColumn = heatMap.selectedColumn ?? heatMap.ownColumns[0];
  for (const column of heatMap.columns) {
    const cell = getElement("heat-map").children[column.index];
    const count = counts[column.index];
    setText(cell, String(count));
    cell.title = cell.ariaLabel = describeColumn(column);
    cell.ariaPressed = column.index === selectedColumn;
    cell.style.setProperty("--level", `${100 * Math.max(0, count - lowest) / (highest - lowest)}%`);
    cell.classList.toggle("empty", count === 0);
    cell.classList.toggle("thin", count > 0 && count < lowest);
    cell.classList.toggle("own", heatMap.ownColumns.includes(column.index));
    cell.classList.toggle("failed", column.failed > 0);
    if (column.index === selectedColumn) {
      setText(getElement("column-detail"), cell.title);
      setTabStop(getElement("heat-map"), cell);
    }
  }
  setText(getElement("scale-low"), String(lowest));
  setText(getElement("scale-high"), String(highest));
}

function renderFigure(figureID, captionID, [className, figure, caption]) {
  getElement(figureID).className = className;
  setText(getElement(figureID), figure);
  setText(getElement(captionID), caption);
}

function describeMargin(state, margin, caption, lostCaption) {
  if (state === "unknown") return ["unknown", "–", "This margin is not known yet."];
  return state === "lost" ? ["bad", "None", lostCaption] : [state === "at_risk" ? "warning" : "", formatCount(margin), caption];
}

function renderMargins({members, quorum, sealing, versions, presumed_margin: margin, full_custody_count: fullCount}) {
  renderFigure("margin-custodians", "margin-caption", margin.column_count < 0 ?
    ["bad", "None", "Too few columns have a working custodian to recover a round."] :
    [margin.custodian_count === 0 ? "warning" : "", formatCount(margin.custodian_count), "or more members, whichever they are, can fail without a loss of data."]);
  renderFigure("margin-voters", "quorum-caption", describeMargin(quorum.state, quorum.margin,
    `of the ${quorum.live_count} working voters can fail before no submission is acknowledged.`, "The voters that are up cannot acknowledge new data."));
  renderFigure("margin-election", "election-caption", describeMargin(quorum.election_state, quorum.election_margin,
    "voters can fail before no publisher can start or take over.", "Too few voters are up for a publisher to start or take over."));
  // The sealing margin counts only custodians, but a seal needs most voters too.
  const lacksVoters = quorum.state === "lost" && quorum.margin < 0;
  const [sealingClass, ...sealingText] = describeMargin(lacksVoters ? "lost" : sealing.state, sealing.margin,
    "or more members can fail before new rounds get no seal.", `Too few ${lacksVoters ? "voters" : "custodians"} are up to seal a round, so none is accepted.`);
  // The margin is a lower bound, so 0 shows neither safety nor risk.
  renderFigure("margin-sealing", "sealing-caption", [sealingClass || (sealing.margin === 0 ? "unknown" : ""), ...sealingText]);
  renderDetails("margin-details", [
    ["Columns with a custodian", `${margin.column_count + DATA_COLUMN_COUNT} (${DATA_COLUMN_COUNT} needed)`],
    ["Members advertised", `${formatCount(members.advertised)}, ${formatCount(fullCount)} with every column`],
    ["Members live", formatCount(members.live)],
    ["Members audited so far", formatCount(members.audited)],
    ...Object.entries(versions).sort((a, b) => b[1] - a[1]).slice(0, MAX_VERSION_ROWS).map(([version, count]) => [`Members on version ${version}`, formatCount(count)]),
  ]);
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

function renderCoverage(node, coverage) {
  Object.assign(heatMap, {columns: coverage.columns, ownColumns: node.advertised_columns ?? []});
  renderHeatMap();
  renderMargins(coverage);
  renderFailures(coverage.failures);
  const {members, failures} = coverage;
  const hasUntriedMembers = members.live + failures.filter((failure) => !failure.is_live).length < members.advertised;
  for (const {children: [figure, caption]} of document.querySelectorAll(".figure")) {
    if (node.peer_count === 0) {
      renderFigure(figure.id, caption.id, ["unknown", "–", "This margin is unknown without peers."]);
    } else if (hasUntriedMembers && node.uptime_seconds < FIRST_CONTACT_SECONDS && figure.className !== "bad") {
      renderFigure(figure.id, caption.id, describeMargin("unknown"));
    }
  }
}

function startCoverage() {
  for (let index = 0; index < COLUMN_COUNT; index++) {
    const cell = getElement("heat-map").appendChild(createElement("button", ""));
    cell.dataset.index = index;
    cell.tabIndex = -1;
    // Safari does not focus a button that is clicked.
    for (const type of ["focus", "click"]) {
      cell.addEventListener(type, () => {
        heatMap.selectedColumn = index;
        renderHeatMap();
      });
    }
  }
  enableArrowKeys(getElement("heat-map"));
  for (const selected of getElement("views").children) {
    selected.addEventListener("click", () => {
      heatMap.view = selected.dataset.view;
      for (const button of getElement("views").children) button.ariaPressed = button === selected;
      renderHeatMap();
    });
  }
}
