// Finished rollovers: the latest of all networks, or all of one router.

import {
  createBadge, createElement, createNote, createRow, createSKI, formatList, formatSeconds, formatTime, isSKI, setContent,
} from "./dom.js";
import { createRolloverOmissions } from "./omissions.js";
import { bindQueryForm } from "./poller.js";

const pollIntervalMs = 3000;
const titles = ["Router", "Result", "Started (UTC)", "Kind", "Old key", "New key", "Revoked (UTC)", "Took"];
const switchResults = {
  unsigned: "the router sends routes unsigned until its view has the new key",
  timeout: "the router had not switched at the deadline",
  unreachable: "the router was unreachable and got no key",
  withheld: "no key was delivered",
};
const drainResults = {
  unconfirmed: "the re-sign was not confirmed by every router",
  unsigned: "a peer did not re-sign, so its routes became unsigned",
  stalled: "revoked when the drain stalled",
  timeout: "revoked at the drain's deadline",
  overridden: "the drain gate was overridden",
  interrupted: "another request revoked the key",
};

function createResult(rollover) {
  const formatRouters = (routers, count) => formatList((routers ?? []).map(({ router }) => router), count);
  const isDone = rollover.phase === "done";
  const isFromLedger = isDone && !rollover.finished_at;
  const risks = [
    rollover.signer_not_stopped && `${rollover.router} was not told to stop, and may still sign with the old key`,
    isDone && rollover.holdout_count
      && `${formatRouters(rollover.holdouts, rollover.holdout_count)} did not confirm the revocation, and may still accept the old key`,
  ].filter(Boolean);
  const facts = [
    isFromLedger && "only its CA knows which routers confirmed it",
    switchResults[rollover.switch_result],
    rollover.drain_result === "complete" ? `re-signed in ${formatSeconds(rollover.resign_seconds)}` : drainResults[rollover.drain_result],
    rollover.skipped_count && `skipped ${formatRouters(rollover.skipped, rollover.skipped_count)}`,
  ].filter(Boolean);
  const hasLoss = switchResults[rollover.switch_result] || drainResults[rollover.drain_result];
  const style = !isDone || hasLoss ? "warning" : isFromLedger ? "muted" : "ok";
  const badge = risks.length > 0 ? createBadge("unconfirmed", "error") : createBadge(rollover.phase, style);
  return createElement("div", { class: "result" }, badge, ` ${facts.join("; ")}`,
    risks.map((risk) => createElement("div", { class: "error" }, `${risk}.`)));
}

export function createHistoryTable(rollovers) {
  if (rollovers.length === 0) return createNote("None.");
  return createElement("table", {}, createElement("tr", {}, titles.map((title) => createElement("th", {}, title))),
    rollovers.map((rollover) => createRow(`${rollover.router}/${rollover.id}`, createElement("b", {}, rollover.router),
      createResult(rollover), formatTime(rollover.started_at),
      [createBadge(rollover.emergency ? "emergency" : isSKI(rollover.old_ski) ? "scheduled" : "new key"),
        createElement("small", {}, ` ${rollover.actor}`)],
      createSKI(rollover.old_ski), createSKI(rollover.new_ski),
      (rollover.revoked_skis || isSKI(rollover.old_ski)) && formatTime(rollover.revocation_acknowledged_at),
      formatSeconds(rollover.total_seconds))));
}

export const renderHistory = (model) => setContent("history", createRolloverOmissions(model), createHistoryTable(model.history));

bindQueryForm("history-form", "router-history", "api/rollovers", createHistoryTable, pollIntervalMs);
