// The search by SKI. The ledger answers at once; the routers and the key's CA are asked separately.

import { createBadge, createElement, createNote, formatCount, formatList, formatNumber, formatTime } from "./dom.js";
import { createHistoryTable, describeUnconfirmed } from "./history.js";
import { formatRouterName } from "./names.js";
import { bindQueryForm } from "./poller.js";

// Each query for a key's usage asks every router.
const usagePollIntervalMs = 4000;
const maxDependentCount = 30;

let signers = [], rollovers = [];

export function updateKeySigners(model) {
  signers = model.signers;
  rollovers = [...model.keys.flatMap((key) => key.current ?? []), ...model.history];
}

const isRevoked = (key) => ["revoking", "revoked"].includes(key.state);

function createKeyDetail(key) {
  const milestones = ["published", "activated", "retired", "suspected", "revoked", "expires"].filter((name) => key[`${name}_at`]);
  const revocation = [key.cause, key.revoked_by && `by ${key.revoked_by}`, key.reason].filter(Boolean);
  const signerNames = signers.filter((router) =>
    router.signsWithRevokedKey && router.status.signing_ski === key.ski).map(({ name }) => name);
  return [
    createElement("div", { class: "entry" },
      createElement("code", {}, key.ski), createElement("b", {}, key.router), `AS${key.asn}`, createBadge(key.state),
      key.member !== key.asn && createElement("small", {}, `certified by the CA of AS${key.member}`)),
    createElement("div", { class: "facts" },
      milestones.map((name) => createElement("small", {}, `${name} ${formatTime(key[`${name}_at`])}`))),
    revocation.length > 0 && createNote(`Revocation: ${revocation.join(", ")}`),
    signerNames.length > 0 && createNote(`${formatList(signerNames)} still signs with this revoked key.`, "error"),
    rollovers.filter((rollover) => rollover.revoked_skis?.includes(key.ski)).map((rollover) => describeUnconfirmed(rollover, Infinity))
      .map((text) => text && createNote(`${text}.`, "unconfirmed error")),
  ];
}

function createKeyUsage(key) {
  const { dependents, dependent_route_count: routeCount, router_count: routerCount } = key;
  const isMisused = isRevoked(key) && routeCount > 0;
  const acceptingNames = (key.accepting_routers ?? []).map(({ asn, router }) => formatRouterName(asn, router));
  const formatErrors = (text) => formatList(text.split("\n"), undefined, 3);
  return [
    acceptingNames.length > 0 && createNote(
      `This revoked key is still accepted by ${formatList(acceptingNames, undefined, maxDependentCount)}.`, "accepted error"),
    createElement("p", {}, isMisused && [createBadge("key still in use"), " "],
      `${formatCount(routeCount, "dependent route")} at ${formatNumber(dependents.length)} of ${formatCount(routerCount, "router")}.`),
    createElement("div", { class: "facts dependents" }, dependents.slice(0, maxDependentCount).map((dependent) =>
      createBadge(`${dependent.router} (AS${dependent.asn}): ${formatCount(dependent.route_count, "route")}`,
        isMisused ? "error" : "muted")),
    dependents.length > maxDependentCount && createElement("small", {}, `and ${formatNumber(dependents.length - maxDependentCount)} more`)),
    key.count_error && createNote(`That count is incomplete: ${formatErrors(key.count_error)}`, "warning"),
    key.rollovers.length > 0 && createElement("div", { class: "table-scroll" }, createHistoryTable(key.rollovers)),
    key.rollover_error && createNote(`Its rollovers are not shown: ${formatErrors(key.rollover_error)}`, "warning"),
  ];
}

bindQueryForm("key-form", "key-detail", "api/key", createKeyDetail);
bindQueryForm("key-form", "key-usage", "api/key-usage", createKeyUsage, usagePollIntervalMs);
