// Finished rollovers: the latest of all networks, or all of one router.

import {
  createBadge, createElement, createNote, createRow, createSKI, formatCount, formatList, formatSeconds, formatTime, isSKI, setContent,
} from "./dom.js";
import { formatRouterName } from "./names.js";
import { createRolloverOmissions } from "./omissions.js";
import { bindQueryForm } from "./poller.js";

const pollIntervalMs = 3000;
const titles = ["Router", "Result", "Started (UTC)", "Kind", "Old key", "Revoked (UTC)", "New key", "Took"];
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

// hasCaughtUp reports whether a router that did not confirm the revocation of rollover has since read a later view.
let hasCaughtUp = () => false;
// maySignWithOldKey reports whether the router of rollover, which was not told to stop, is not known to have stopped since.
let maySignWithOldKey = () => true;

// A rollover that replaces a key that another request has revoked has it only in revoked_skis.
const listOldKeys = (rollover) => [...new Set([rollover.old_ski, ...rollover.revoked_skis ?? []])].filter(isSKI);

const formatRouters = (routers, count, maxCount) =>
  formatList((routers ?? []).map(({ asn, router }) => formatRouterName(asn, router)), count, maxCount);

// describeUnconfirmed names the routers that may still accept the old keys of rollover, or returns "" if there are none.
export function describeUnconfirmed(rollover, maxCount) {
  if (!rollover.revocation_acknowledged_at) return "";
  const named = rollover.holdouts ?? [];
  const lagging = named.filter((holdout) => !hasCaughtUp(holdout, rollover));
  const count = (rollover.holdout_count ?? 0) - named.length + lagging.length;
  if (count === 0) return "";
  const names = lagging.length > 0 ? formatRouters(lagging, count, maxCount) : formatCount(count, "router");
  return `${names} did not confirm the revocation, and may still accept the old key`;
}

// createRisk opens to show completeText, if that is longer.
function createRisk(text, completeText = text) {
  if (text === completeText) return text && createElement("div", { class: "error" }, `${text}.`);
  return createElement("details", { class: "error" }, createElement("summary", {}, `${text}.`), `${completeText}.`);
}

function createResult(rollover) {
  const isDone = rollover.phase === "done";
  const isFromLedger = isDone && !rollover.finished_at;
  const isSignerAtRisk = rollover.signer_not_stopped && maySignWithOldKey(rollover);
  const risks = [
    isSignerAtRisk && createRisk(`${rollover.router} was not told to stop, and may still sign with the old key`),
    isDone && createRisk(describeUnconfirmed(rollover), describeUnconfirmed(rollover, Infinity)),
  ].filter(Boolean);
  const facts = [
    isFromLedger && "only its CA knows which routers confirmed it",
    switchResults[rollover.switch_result],
    rollover.signer_not_stopped && !isSignerAtRisk && `${rollover.router} stopped signing with the old key late`,
    rollover.drain_result !== "complete" ? drainResults[rollover.drain_result]
      : rollover.resign_seconds > 0 ? `re-signed in ${formatSeconds(rollover.resign_seconds)}` : "no re-sign",
    isDone && rollover.holdout_count && !describeUnconfirmed(rollover)
      && `${formatRouters(rollover.holdouts, rollover.holdout_count)} applied the revocation late`,
    rollover.skipped_count && `skipped ${formatRouters(rollover.skipped, rollover.skipped_count)}`,
  ].filter(Boolean);
  const hasLoss = switchResults[rollover.switch_result] || drainResults[rollover.drain_result];
  const style = !isDone || hasLoss ? "warning" : isFromLedger ? "muted" : "ok";
  const badge = risks.length > 0 ? createBadge("unconfirmed", "error") : createBadge(rollover.phase, style);
  return createElement("div", { class: "result" }, badge, ` ${facts.join("; ")}`, risks);
}

export function createHistoryTable(rollovers) {
  if (rollovers.length === 0) return createNote("None.");
  return createElement("table", {}, createElement("tr", {}, titles.map((title) => createElement("th", {}, title))),
    rollovers.map((rollover) => createRow(`${rollover.member}/${rollover.router}/${rollover.id}`,
      createElement("b", {}, formatRouterName(rollover.member, rollover.router)), createResult(rollover), formatTime(rollover.started_at),
      [createBadge(rollover.emergency ? "emergency" : isSKI(rollover.old_ski) ? "scheduled" : "new key"),
        createElement("small", {}, ` ${rollover.actor}`)],
      listOldKeys(rollover).map((ski) => createElement("div", {}, createSKI(ski))),
      listOldKeys(rollover).length > 0 && formatTime(rollover.revocation_acknowledged_at), createSKI(rollover.new_ski),
      formatSeconds(rollover.total_seconds))));
}

export function renderHistory(model) {
  const viewReadTimes = new Map(model.routers.map(({ asn, name, view_read_at: readAt }) => [`${asn}/${name}`, Date.parse(readAt)]));
  hasCaughtUp = ({ asn, router }, rollover) => viewReadTimes.get(`${asn}/${router}`) > Date.parse(rollover.revocation_acknowledged_at);
  const routersByName = Map.groupBy([...model.routers, ...model.unlistedRouters], ({ name }) => name);
  maySignWithOldKey = (rollover) => {
    const routers = (routersByName.get(rollover.router) ?? []).filter(({ asn, networkASN, key }) =>
      !rollover.member || [asn, networkASN, key?.member].includes(rollover.member));
    const oldKeys = listOldKeys(rollover);
    return routers.length === 0 || routers.some(({ status, key }) =>
      status ? oldKeys.includes(status.signing_ski) : !key || oldKeys.includes(key.revoked_signing_ski));
  };
  setContent("history", createRolloverOmissions(model), createHistoryTable(model.history));
}

bindQueryForm("history-form", "router-history", "api/rollovers", createHistoryTable, pollIntervalMs);
