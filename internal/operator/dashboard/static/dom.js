// Element construction and formatting. Data reaches the page only as text nodes
// and attribute values; the Content-Security-Policy refuses innerHTML.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// setContent keeps unchanged children, and with them focus and text selection.
export function setContent(id, ...content) {
  const parent = getElement(id);
  const children = content.flat();
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (!existing.isEqualNode(child)) existing.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export const createRow = (...cells) => createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell)));
export const createNote = (text, style = "muted") => createElement("p", { class: style }, text);

const stateStyles = new Map(Object.entries({
  ok: ["valid", "verified", "fresh", "signing", "done"],
  warning: ["stale", "pending", "unknown-key", "warning", "no key", "preempted", "frozen", "overridden"],
  error: ["invalid", "bad-signature", "withdrawn-key", "expired", "critical", "unreachable", "overdue", "emergency", "quarantined"],
  active: ["best"],
}).flatMap(([style, states]) => states.map((state) => [state, style])));

export function createBadge(state, style = stateStyles.get(state) ?? "muted") {
  return createElement("span", { class: `badge ${style}` }, state);
}

export const formatNumber = (value) => value.toLocaleString("en");
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatSeconds(seconds) {
  const [unitSeconds, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= size) ?? [1, "s"];
  return `${Number((Math.max(seconds, 0) / unitSeconds).toFixed(1))}\u00a0${unit}`;
}
