// The federation-wide emergency while it has keys left: one row per member.

import { createBadge, createElement, createNote, createRow, formatCount, formatNumber, formatSeconds, getElement,
  setContent } from "./dom.js";

const maxRowCount = 200;
const stateStyles = { waiting: "warning", replacing: "active", purging: "active", done: "ok" };
const manualActions = {
  stopped_ca: "start or restore its CA",
  previous_release_ca: "upgrade its CA, or roll every key",
  external_router: "switch its external routers",
};

const rankMember = (member) => member.manual_cause ? 0 : member.remaining_key_count > 0 ? 1 : 2;

function createMemberRow(member) {
  const action = manualActions[member.manual_cause];
  const routers = member.manual_cause === "external_router" ? `: ${member.external_routers.join(", ")}` : "";
  return createRow(member.asn, `AS${member.asn}`, createBadge(member.state, stateStyles[member.state]), formatNumber(member.key_count),
    formatNumber(member.remaining_key_count),
    action ? createElement("span", { class: "error" }, action + routers) : member.ca_unknown && "its CA may have stopped");
}

export function renderOrder({ ledger: { order }, getAge }) {
  getElement("order-panel").hidden = !order;
  if (!order) return;
  const secondsLeft = -getAge(order.deadline);
  const members = order.progress.toSorted((left, right) => rankMember(left) - rankMember(right));
  const columns = ["Member", "State", "Keys", "Left", "Must act by hand"].map((name) => createElement("th", {}, name));
  setContent("order",
    createNote(`${formatNumber(order.remaining_key_count)} of ${formatCount(order.key_count, "key")} left. ` +
      (secondsLeft > 0 ? `The repository revokes them in ${formatSeconds(secondsLeft)}. ` : "The deadline has passed. ") +
      (order.request.reason ?? ""), secondsLeft > 0 ? "warning" : "error"),
    createElement("progress", { max: order.key_count, value: order.key_count - order.remaining_key_count, "aria-label": "Revoked keys" }),
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, columns)),
      createElement("tbody", {}, members.slice(0, maxRowCount).map(createMemberRow))),
    members.length > maxRowCount && createNote(`and ${formatNumber(members.length - maxRowCount)} more`));
}
