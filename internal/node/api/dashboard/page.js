// Helpers for all parts of the page. Text from the node and its peers reaches the
// page as text nodes; the page's policy rejects any other way.
"use strict";

const REQUEST_TIMEOUT_MILLISECONDS = 10000;
const COLUMN_COUNT = 128;
const DATA_COLUMN_COUNT = 64;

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

function markStale(selector, isStale) {
  for (const element of document.querySelectorAll(selector)) element.classList.toggle("stale", isStale);
}

const formatCount = (count) => count.toLocaleString("en-US");

function formatScaled(value, unit) {
  const prefixes = ["", "k", "M", "G", "T"];
  const power = Math.min(prefixes.length - 1, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${Number((value / 1000 ** power).toPrecision(3))}\u00a0${prefixes[power]}${unit}`;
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

const formatColumns = (columns) => columns.length === COLUMN_COUNT ? `all ${COLUMN_COUNT}` : columns.join(", ");

// renderDetails fills a description list from [term, text] pairs.
function renderDetails(id, details) {
  updateChildren(getElement(id), details.flatMap(([term, text]) => [createElement("dt", "", term), createElement("dd", "", text)]));
}

// enableArrowKeys makes the buttons in parent one tab stop, within which the arrow keys move.
function enableArrowKeys(parent) {
  parent.addEventListener("focusin", (event) => setTabStop(parent, event.target));
  parent.addEventListener("keydown", (event) => {
    const buttons = [...parent.children];
    const index = buttons.indexOf(event.target);
    const rowLength = buttons.filter((button) => button.offsetTop === event.target.offsetTop).length;
    const target = {ArrowLeft: index - 1, ArrowRight: index + 1, ArrowUp: index - rowLength, ArrowDown: index + rowLength, Home: 0, End: buttons.length - 1}[event.key];
    if (target === undefined || event.altKey) return;
    event.preventDefault();
    buttons[target]?.focus();
  });
}

function setTabStop(parent, selected) {
  for (const button of parent.children) button.tabIndex = button === selected ? 0 : -1;
}

// A RequestError is a refusal, or no complete answer from the node.
class RequestError extends Error {}

// fetchBody returns a route's body in format "text" or "json".
async function fetchBody(path, format) {
  try {
    const response = await fetch(path, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS), cache: "no-store"});
    if (!response.ok && format === "text") throw new Error(`HTTP status ${response.status}`);
    return await response[format]().catch((error) => {
      throw error instanceof SyntaxError ? new Error(`a proxy or another server replied with HTTP status ${response.status}`) : error;
    });
  } catch (error) {
    throw new RequestError(error.message);
  }
}

// fetchReply returns a route's JSON, which has the field error after a refusal.
const fetchReply = (path) => fetchBody(path, "json");

// fetchJSON is fetchReply that throws after a refusal.
async function fetchJSON(path) {
  const reply = await fetchReply(path);
  if (reply.error) throw new RequestError(reply.message);
  return reply;
}
