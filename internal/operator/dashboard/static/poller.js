// Repeats a query while the page is visible. A result is never shown as current without a recent answer.

import { createNote, getElement, setContent } from "./dom.js";

const pollIntervalMs = 1000;
const outdatedAfterMs = 4500;
const requestTimeoutMs = 15000;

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
      reportFailure(error.message);
    } finally {
      clearTimeout(timer);
      setTimeout(poll, intervalMs);
    }
  }
  poll();
  return () => controller.abort();
}

// bindQueryForm keeps the element resultID current for the values that were last submitted in the
// form formID. They are also put in the page's URL, so that a result can be linked to.
export function bindQueryForm(formID, resultID, path, createContent, intervalMs) {
  const form = getElement(formID);
  const inputs = [...form.querySelectorAll("input")];
  let stopPolling;
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    stopPolling?.();
    const query = new URLSearchParams(inputs.map((input) => [input.name, input.value.trim()]));
    const pageQuery = new URLSearchParams(location.search);
    query.forEach((value, name) => value ? pageQuery.set(name, value) : pageQuery.delete(name));
    history.replaceState(null, "", `?${pageQuery}`);
    if ([...query.values()].includes("")) return setContent(resultID);
    setContent(resultID, createNote("Loading…"));
    stopPolling = startPolling(`${path}?${query}`, (result) => setContent(resultID, createContent(result, query)),
      (reason) => setContent(resultID, createNote(reason, "error")), intervalMs);
  });
  for (const input of inputs) input.value = new URLSearchParams(location.search).get(input.name) ?? "";
  if (inputs.every((input) => input.value)) form.requestSubmit();
}
