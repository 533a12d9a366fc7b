// The unfinished federation-wide emergencies, each with one row per member.

import { createBadge, createElement, createNote, createRow, formatCount, formatNumber, formatSeconds, formatTime, getElement,
  setContent } from "./dom.js";

const maxRowCount = 200;
const stateStyles = { waiting: "warning", replacing: "active", purging: "active", done: "ok" };
const manualActions = {
  stopped_ca: "start or restore its CA",
  previous_release_ca: "upgrade its CA, or roll every key",
  external_router: "switch its external routers",
};

const rankMember = (member) => member.manual_cause ? 0 : member.remaining_key_count > 0 ? 1 : member.state !== "done" ? 2 : 3;

function createMemberRow(member) {
  const action = manualActions[member.manual_cause];
  const routers = member.manual_cause === "external_router" ? `: ${member.external_routers.join(", ")}` : "";
  return createRow(member.asn, `AS${member.asn}`, createBadge(member.state, stateStyles[member.state]), formatNumber(member.key_count),
    formatNumber(member.remaining_key_count),
    action ? createElement("span", { class: "error" }, action + routers) : member.ca_unknown && "its CA may have stopped");
}

function describeRemainingKeys(order, getAge) {
  if (order.remaining_key_count === 0) return ["Every key is revoked, and routers have yet to confirm that.", "warning"];
  const secondsLeft = -getAge(order.deadline);
  const counts = `${formatNumber(order.remaining_key_count)} of ${formatCount(order.key_count, "key")} left.`;
  return secondsLeft > 0 ? [`${counts} The repository revokes them in ${formatSeconds(secondsLeft)}.`, "warning"]
    : [`${counts} The deadline has passed.`, "error"];
}

function createOrder(order, getAge) {
  const [text, style] = describeRemainingKeys(order, getAge);
  const members = order.progress.toSorted((left, right) => rankMember(left) - rankMember(right));
  const columns = ["Member", "State", "Keys", "Left", "Must act by hand"].map((name) => createElement("th", {}, name));
  return createElement("div", { class: "order", "data-key": order.id },
    createNote(`Order ${order.id}: ${text} ${order.request.reason ?? ""}`, style),
    createElement("progress", { max: order.key_count, value: order.key_count - order.remaining_key_count, "aria-label": "Revoked keys" }),
    createElement("table", {}, createElement("thead", {}, createElement("tr", {}, columns)),
      createElement("tbody", {}, members.slice(0, maxRowCount).map(createMemberRow))),
    members.length > maxRowCount && createNote(`and ${formatNumber(members.length - maxRowCount)} more`));
}

export function renderOrders({ orders, ledger, keys, getAge }) {
  const isLedgerMissing = ledger.error && (orders.length > 0 || keys.some((key) => key.current?.order));
  getElement("order-panel").hidden = orders.length === 0 && !isLedgerMissing;
  const subject = orders.length > 0 ? `This is the state of ${formatTime(orders[0].time)} UTC` : "An order is in progress";
  setContent("order", isLedgerMissing && createNote(`${subject}; ${ledger.error}.`, "omission error"),
    orders.map((order) => createOrder(order, getAge)));
}
