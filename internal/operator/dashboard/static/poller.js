// Repeats a query while the page is visible. A result is never shown as current without a recent answer.

import { createNote, getElement, setContent } from "./dom.js";

const pollIntervalMs = 1000;
const outdatedAfterMs = 4500;
const requestTimeoutMs = 15000;

// linkedPanel is the panel that the page's URL asks for. It is kept in view while the page fills, until the user acts.
let linkedPanel;
for (const type of ["wheel", "pointerdown", "keydown"]) addEventListener(type, () => linkedPanel = undefined, { passive: true });
history.scrollRestoration = "manual";

export function linkPanel(element) {
  const panel = element.closest("section");
  if (!linkedPanel || panel.compareDocumentPosition(linkedPanel) & Node.DOCUMENT_POSITION_FOLLOWING) linkedPanel = panel;
  setTimeout(() => linkedPanel = undefined, requestTimeoutMs);
}

export const showLinkedPanel = () => linkedPanel?.scrollIntoView();

export const getPageParameter = (name) => new URLSearchParams(location.search).get(name) ?? "";

export function setPageParameter(name, value) {
  const url = new URL(location);
  if (value) url.searchParams.set(name, value);
  else url.searchParams.delete(name);
  history.replaceState(null, "", url);
}

// Only some browsers clear a search field on Escape.
addEventListener("keydown", ({ key, target }) => {
  if (key !== "Escape" || !(target instanceof HTMLInputElement)) return;
  target.value = "";
  target.dispatchEvent(new Event("input", { bubbles: true }));
});

// describeError replaces the browser's messages about a failed request.
function describeError(error) {
  if (error.name === "TimeoutError") return "the request has not been answered";
  return error.name === "Error" ? error.message : "the dashboard's server does not answer";
}

// startPolling passes each answer from url to showResult, and the reason to showFailure when
// there is no recent one. It returns a function that stops it.
export function startPolling(url, showResult, showFailure, intervalMs = pollIntervalMs) {
  const controller = new AbortController();
  const reportFailure = (reason) => controller.signal.aborted || showFailure(reason);
  async function poll() {
    if (controller.signal.aborted) return;
    const timer = setTimeout(reportFailure, outdatedAfterMs, "the request has not been answered");
    try {
      if (document.hidden) throw new Error("the page was hidden");
      const response = await fetch(url, { signal: AbortSignal.any([controller.signal, AbortSignal.timeout(requestTimeoutMs)]) });
      const result = await response.json();
      if (!response.ok) throw new Error(result.error);
      if (!controller.signal.aborted) showResult(result);
    } catch (error) {
      reportFailure(describeError(error));
    } finally {
      clearTimeout(timer);
      setTimeout(poll, intervalMs);
    }
  }
  poll();
  return () => controller.abort();
}

// queryRenderers has a function for each query's last result. A result is interpreted with the snapshot, so it waits for the first.
const queryRenderers = new Map();
let isSnapshotAwaited = true;

// renderQueryResults must be called after each query for the snapshot.
export function renderQueryResults() {
  isSnapshotAwaited = false;
  for (const render of queryRenderers.values()) render();
}

// bindQueryForm keeps the element resultID current for the values that were last submitted in the
// form formID. They are also put in the page's URL, so that a result can be linked to.
export function bindQueryForm(formID, resultID, path, createContent, intervalMs) {
  const form = getElement(formID);
  const inputs = [...form.querySelectorAll("input")];
  let stopPolling;
  function startQuery() {
    stopPolling?.();
    queryRenderers.delete(resultID);
    const query = new URLSearchParams(inputs.map((input) => [input.name, input.value.trim()]));
    const isComplete = ![...query.values()].includes("");
    query.forEach((value, name) => setPageParameter(name, isComplete && value));
    const isBlank = inputs.some((input) => input.value !== "" && input.value.trim() === "");
    if (!isComplete) return setContent(resultID, isBlank && createNote("A field holds only spaces.", "failure error"));
    const showContent = (content) => {
      setContent(resultID, content);
      showLinkedPanel();
    };
    showContent(createNote("Loading…"));
    const showResult = (result) => {
      queryRenderers.set(resultID, () => showContent(createContent(result, query)));
      if (!isSnapshotAwaited) queryRenderers.get(resultID)();
    };
    const showFailure = (reason) => {
      queryRenderers.delete(resultID);
      showContent(createNote(reason, "failure error"));
    };
    stopPolling = startPolling(`${path}?${query}`, showResult, showFailure, intervalMs);
  }
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    startQuery();
  });
  form.addEventListener("input", ({ target }) => target.value === "" && startQuery());
  for (const input of inputs) input.value = getPageParameter(input.name);
  if (inputs.every((input) => input.value)) {
    linkPanel(form);
    startQuery();
  }
}
