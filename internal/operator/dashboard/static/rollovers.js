// The rollover panel: phases and holdouts.

import { createBadge, createElement, createNote, createRow, formatCount, formatSeconds, setContent } from "./dom.js";

const phases = ["publish", "stage", "switch", "drain", "revoke", "purge"];
const maxFinishedRows = 3;
const expandedIDs = new Set();

function createHoldouts({ id, holdouts, holdout_count: holdoutCount }) {
  if (!holdouts) return null;
  const names = holdouts.slice(0, 2).map((holdout) => holdout.router).join(", ");
  const details = createElement("details", { toggle: () => details.open ? expandedIDs.add(id) : expandedIDs.delete(id) },
    createElement("summary", { class: "warning" }, `Held by ${formatCount(holdoutCount ?? holdouts.length, "router")}: ${names}${holdoutCount > 2 ? ", …" : ""}`),
    holdouts.map(({ router, asn, reason }) => createElement("div", {}, `${router} (AS${asn}): ${reason}`)));
  details.open = expandedIDs.has(id);
  return details;
}

function createPhases({ phase }) {
  const currentIndex = phases.indexOf(phase);
  if (currentIndex < 0) return createBadge(phase);
  return createElement("div", { class: "phases" }, phases.map((name, index) =>
    createBadge(name, index === currentIndex ? "active" : index < currentIndex ? "ok" : "muted")));
}

function createRolloverRow(key, rollover, detail, seconds) {
  return createRow(createElement("b", {}, key.router), `AS${key.asn}`, createBadge(rollover.emergency ? "emergency" : "scheduled"),
    [createPhases(rollover), rollover.overridden && createBadge("overridden"), detail], formatSeconds(seconds));
}

export function renderRollovers({ keys, getAge }) {
  const inFlight = keys.filter((key) => key.current).sort(({ current: left }, { current: right }) =>
    right.emergency - left.emergency || getAge(right.started_at) - getAge(left.started_at));
  // The delivery of a first key has an all-zero old_ski and is left out.
  const finished = keys.filter((key) => /[^0]/.test(key.last?.old_ski ?? ""))
    .sort(({ last: left }, { last: right }) => getAge(left.started_at) - getAge(right.started_at));
  const rows = [
    ...inFlight.map((key) => createRolloverRow(key, key.current, createHoldouts(key.current), getAge(key.current.started_at))),
    ...finished.slice(0, maxFinishedRows).map((key) => createRolloverRow(key, key.last,
      createElement("small", {}, ` started ${formatSeconds(getAge(key.last.started_at))} ago, re-signed in ${formatSeconds(key.last.resign_seconds)}`),
      key.last.total_seconds)),
  ];
  setContent("rollovers", rows.length > 0 ? createElement("table", {}, rows) : createNote("No CA reports a rollover."));
}
