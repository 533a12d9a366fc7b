// Finished rollovers: the latest of all networks, or all of one router.

import { createBadge, createElement, createNote, createRow, createSKI, formatCount, formatSeconds, formatTime, isSKI, setContent } from "./dom.js";
import { bindQueryForm } from "./poller.js";

const pollIntervalMs = 3000;
const titles = ["Started (UTC)", "Router", "Kind", "Old key", "New key", "Revoked (UTC)", "Took", "Result"];
const switchResults = {
  unsigned: "the router sends routes unsigned until its view has the new key",
  timeout: "the router had not switched at the deadline",
  unreachable: "the router was unreachable and got no key",
  withheld: "no key was delivered",
};
const drainResults = {
  stalled: "revoked when the drain stalled",
  timeout: "revoked at the drain's deadline",
  overridden: "the drain gate was overridden",
  interrupted: "another request revoked the key",
};

function describeResult(rollover) {
  return [
    switchResults[rollover.switch_result],
    rollover.drain_result === "complete" ? `re-signed in ${formatSeconds(rollover.resign_seconds)}` : drainResults[rollover.drain_result],
    rollover.skipped_count && `${formatCount(rollover.skipped_count, "router")} skipped`,
    rollover.phase === "done" && rollover.holdout_count && `${formatCount(rollover.holdout_count, "router")} did not confirm the revocation`,
  ].filter(Boolean).join("; ");
}

export function createHistoryTable(rollovers) {
  if (rollovers.length === 0) return createNote("No CA reports a finished rollover.");
  return createElement("table", {}, createElement("tr", {}, titles.map((title) => createElement("th", {}, title))),
    rollovers.map((rollover) => createRow(`${rollover.router}/${rollover.id}`, formatTime(rollover.started_at), createElement("b", {}, rollover.router),
      [createBadge(rollover.emergency ? "emergency" : "scheduled"), createElement("small", {}, ` ${rollover.actor}`)],
      createSKI(rollover.old_ski), createSKI(rollover.new_ski),
      (rollover.revoked_skis || isSKI(rollover.old_ski)) && formatTime(rollover.revocation_acknowledged_at),
      formatSeconds(rollover.total_seconds), [createBadge(rollover.phase), ` ${describeResult(rollover)}`])));
}

export const renderHistory = ({ history }) => setContent("history", createHistoryTable(history));

bindQueryForm("history-form", "router-history", "api/rollovers", createHistoryTable, pollIntervalMs);
