// The search by SKI: a key's owner, state, history and dependent routes.

import { createBadge, createElement, createNote, formatCount, formatNumber, formatTime } from "./dom.js";
import { createHistoryTable } from "./history.js";
import { bindQueryForm } from "./poller.js";

// Each query asks every router.
const pollIntervalMs = 4000;

function createKeyDetail(key) {
  const milestones = ["published", "activated", "retired", "revoked", "expires"].filter((name) => key[`${name}_at`]);
  return [
    createElement("div", { class: "entry" }, createElement("code", {}, key.ski), createElement("b", {}, key.router), `AS${key.asn}`, createBadge(key.state),
      milestones.map((name) => createElement("small", {}, `${name} ${formatTime(key[`${name}_at`])}`))),
    createNote(`${formatCount(key.dependent_route_count, "dependent route")} at ${formatNumber(key.dependents.length)} of ${formatCount(key.router_count, "router")}.`),
    key.rollovers.length > 0 && createElement("div", { class: "table-scroll" }, createHistoryTable(key.rollovers)),
    key.rollover_error && createNote(`Its rollovers are not shown: ${key.rollover_error.split("\n")[0]}`, "warning"),
    key.count_error && createNote(`That count is incomplete: ${key.count_error.split("\n")[0]}`, "warning"),
  ];
}

bindQueryForm("key-form", "key-detail", "api/key", createKeyDetail, pollIntervalMs);
