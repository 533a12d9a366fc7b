// Element construction and formatting. Data reaches the page only as text nodes
// and attribute values; the Content-Security-Policy refuses innerHTML.

export const getElement = (id) => document.getElementById(id);

// listNodes drops the absent items of content and turns its strings and numbers into text nodes.
const listNodes = (content) => content.flat(Infinity)
  .filter((item) => item || item === 0).map((item) => item instanceof Node ? item : new Text(item));

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[`on${name}`] = value;
    else element.setAttribute(name, value);
  }
  element.append(...listNodes(children));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// setContent changes only the text and attributes that differ, which keeps focus, text selection
// and scroll positions. An element with a data-key attribute keeps its identity when rows move.
export const setContent = (id, ...content) => updateChildren(getElement(id), listNodes(content));

function updateChildren(parent, children) {
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const reusable = Map.groupBy([...parent.childNodes].reverse(), getKey);
  const nodes = children.map((child) => updateNode(reusable.get(getKey(child))?.pop(), child));
  for (const unused of [...reusable.values()].flat()) unused.remove();
  // Moving a node drops its focus and selection, so the others move around that one.
  const isInUse = (node) => node.contains(document.activeElement) || node.contains(getSelection().anchorNode);
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next || isInUse(node)) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

// updateNode makes existing equal to model and returns it, or returns model if there is no existing node.
function updateNode(existing, model) {
  if (!existing) return model;
  if (existing instanceof Text) {
    if (existing.data !== model.data) existing.data = model.data;
    return existing;
  }
  for (const name of new Set([...existing.getAttributeNames(), ...model.getAttributeNames()])) {
    const value = model.getAttribute(name);
    if (name === "open" || value === existing.getAttribute(name)) continue; // The user opens a details element.
    if (value === null) existing.removeAttribute(name);
    else existing.setAttribute(name, value);
  }
  existing.onclick = model.onclick;
  updateChildren(existing, [...model.childNodes]);
  return existing;
}

export const createRow = (key, ...cells) => createElement("tr", { "data-key": key }, cells.map((cell) => createElement("td", {}, cell)));
// An absent SKI is omitted or all zeros.
export const isSKI = (ski) => /[^0]/.test(ski ?? "");
// createSKI shows the first digits of ski. A click selects all 40.
export const createSKI = (ski) => isSKI(ski) && createElement("code", { class: "ski", title: ski }, ski);
export const createNote = (text, style = "muted") => createElement("p", { class: style }, text);

const stateStyles = new Map(Object.entries({
  ok: ["valid", "verified", "fresh", "signing", "done", "active"],
  warning: ["stale", "pending", "unknown-key", "warning", "no key", "preempted", "frozen", "overridden", "draining", "revoking", "exposed",
    "filtered", "retired", "retired-key", "fallback", "unconfirmed"],
  error: ["invalid", "bad-signature", "withdrawn-key", "expired", "critical", "unreachable", "overdue", "emergency",
    "quarantined", "revoked",
    "not-attested", "revoked key", "missed revocation", "key still in use"],
  active: ["best"],
}).flatMap(([style, states]) => states.map((state) => [state, style])));

export function createBadge(state, style = stateStyles.get(state) ?? "muted") {
  return createElement("span", { class: `badge ${style}` }, state);
}

export const formatNumber = (value) => value.toLocaleString("en");
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

// formatList names the first few of count items.
export function formatList(names, count = names.length, maxCount = 5) {
  const shown = names.slice(0, maxCount);
  return shown.join(", ") + (count > shown.length ? ` and ${formatNumber(count - shown.length)} more` : "");
}

export const formatTime = (timestamp) => timestamp ? new Date(timestamp).toISOString().slice(0, 19).replace("T", "\u00a0") : "";

export function formatSeconds(seconds) {
  if (seconds > 0 && seconds < 0.1) return `${Math.ceil(1000 * seconds)}\u00a0ms`;
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= size) ?? [1, "s"];
  return `${Number((Math.max(seconds, 0) / unitSeconds).toFixed(1))}\u00a0${unit}`;
}
