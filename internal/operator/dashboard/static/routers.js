// The router table. Only one page is in the document, whatever the number of routers.

import {
  createBadge, createElement, createRow, createSKI, formatNumber, formatSeconds, formatTime, getElement, setContent,
} from "./dom.js";
import { selectRouter } from "./looking-glass.js";
import { formatRouterName } from "./names.js";
import { getPageParameter, linkPanel, setPageParameter } from "./poller.js";

const pageSize = 25;
const minSKIDigits = 8;
const weekSeconds = 7 * 86400;
const dueLabel = "due this week";
// Each of these labels has a button while it matches a router. The first two always have one.
const filterLabels = [dueLabel, "fallback", "revoked key", "missed revocation", "overdue", "unreachable", "stale", "expired", "no key",
  "quarantined", "frozen"];
const permanentFilterCount = 2;

function getState({ status, signsWithRevokedKey, isUnlisted, key }) {
  if (isUnlisted) return key.revoked_signing_ski ? "revoked key" : key.external ? "external" : "not listed";
  if (!status) return "unreachable";
  if (!status.bgpsec) return "legacy";
  if (signsWithRevokedKey) return "revoked key";
  return status.signing_ski ? "signing" : "no key";
}

const getView = ({ status }) => status?.bgpsec ? status.view : undefined;
const listFlags = ({ key, isInFallback, hasMissedRevocation, signsWithRevokedKey }) => [
  hasMissedRevocation && !signsWithRevokedKey && "missed revocation", isInFallback && "fallback",
  ...["overdue", "quarantined", "frozen"].filter((flag) => key?.[flag]),
].filter(Boolean);
const getIslandNumber = ({ islandIndex }) => islandIndex === undefined ? undefined : islandIndex + 1;

function createDueTime({ dueAt, due_at: scheduledAt, overdue }) {
  return createElement("span", { class: overdue ? "error" : "" }, formatTime(dueAt).slice(0, 16),
    dueAt !== scheduledAt && createElement("small", {}, " limit"));
}

function listLabels(router) {
  return [...[router.asn, router.networkASN].flatMap((asn) => [`as${asn}`, `${asn}`]),
    `island ${getIslandNumber(router)}`, getState(router), getView(router)?.state,
    ...listFlags(router), ...router.key?.dueInSeconds < weekSeconds ? ["due", dueLabel] : []];
}

// Each column is [title, getValue, createCell]. An undefined value is an empty cell.
const columns = [
  ["Router", (router) => router.name,
    (name, { asn }) => createElement("button", { click: () => selectRouter(formatRouterName(asn, name)) }, name)],
  ["Network", (router) => router.networkASN, (asn) => `AS${asn}`],
  ["State", getState, (state, router) => [state, ...listFlags(router)].map((label) => createBadge(label))],
  ["Island", getIslandNumber, formatNumber],
  ["Signing key", ({ status, key }) => status ? status.signing_ski : key?.active_ski, createSKI],
  ["Key age", ({ key }) => key?.activated_at && key.ageSeconds, formatSeconds],
  ["Due (UTC)", ({ key }) => key?.dueAt && key.dueInSeconds, (_, { key }) => createDueTime(key)],
  ["View", (router) => getView(router)?.age_seconds, (age, router) => [createBadge(getView(router).state), ` ${formatSeconds(age)}`]],
  ["Sessions", (router) => router.status?.synchronized_peer_count, (count, { status }) => `${count} of ${status.peer_count}`],
  ["Signed", ({ status }) => status && status.routes.best.valid + status.routes.best.stale + status.routes.best.retired, formatNumber],
  ["Unsigned", (router) => router.status?.routes.best.unsigned, formatNumber],
  ["Pending", (router) => router.status?.routes.received.pending, formatNumber],
  ["Invalid", (router) => router.status?.routes.received.invalid, formatNumber],
];

const table = { routers: [], pageIndex: 0, sortIndex: 0, sortDirection: 1 };
const collator = new Intl.Collator("en", { numeric: true });

function matchesFilter(router, filter) {
  if (filterLabels.includes(filter)) return router.labels.includes(filter);
  const digits = filter.replaceAll(":", "");
  const [, asn, name] = filter.match(/^as(\d+)\/(.*)$/) ?? [];
  if (asn) return router.labels.includes(`as${asn}`) && (name === "" || router.name.toLowerCase() === name);
  return router.labels.includes(filter) || router.name.toLowerCase().includes(filter)
    || digits.length >= minSKIDigits && [router.status?.signing_ski, router.key?.active_ski,
      router.key?.standby_ski].some((ski) => ski?.startsWith(digits));
}

function compareRouters(leftRouter, rightRouter) {
  const [, getValue] = columns[table.sortIndex];
  const [left, right] = [getValue(leftRouter), getValue(rightRouter)];
  if (left === undefined || right === undefined) return (left === undefined) - (right === undefined);
  return table.sortDirection * (typeof left === "string" ? collator.compare(left, right) : left - right);
}

function createFilterButtons(filter) {
  return filterLabels.map((label, index) => {
    const count = table.routers.filter((router) => router.labels.includes(label)).length;
    const isPressed = filter === label;
    return (count > 0 || isPressed || index < permanentFilterCount) && createElement("button",
      { "data-key": label, "aria-pressed": isPressed, click: () => filterRouters(isPressed ? "" : label) },
        `${label}: ${formatNumber(count)}`);
  });
}

function updateTable(changes) {
  Object.assign(table, changes);
  const filter = getElement("router-filter").value.trim().toLowerCase();
  const matches = table.routers.filter((router) => matchesFilter(router, filter)).sort(compareRouters);
  table.pageIndex = Math.max(0, Math.min(table.pageIndex, Math.ceil(matches.length / pageSize) - 1));
  const offset = table.pageIndex * pageSize;
  const page = matches.slice(offset, offset + pageSize);
  setContent("router-filters", createFilterButtons(filter));
  setContent("router-columns", columns.map(([title], index) => createElement("th",
    { "aria-sort": index !== table.sortIndex ? "none" : table.sortDirection > 0 ? "ascending" : "descending" },
    createElement("button", { click: () =>
      updateTable({ sortIndex: index, sortDirection: index === table.sortIndex ? -table.sortDirection : 1, pageIndex: 0 }) }, title))));
  setContent("routers", page.map((router) => createRow(`${router.asn}/${router.name}`, ...columns.map(([, getValue, createCell]) => {
    const value = getValue(router);
    return value === undefined ? "" : createCell(value, router);
  }))));
  getElement("router-range").textContent =
    page.length > 0 ? `${offset + 1}–${offset + page.length} of ${formatNumber(matches.length)}` : "no match";
  getElement("previous-page").disabled = offset === 0;
  getElement("next-page").disabled = offset + pageSize >= matches.length;
}

export function renderRouters({ routers, unlistedRouters }) {
  updateTable({ routers: [...routers, ...unlistedRouters].map((router) => ({ ...router, labels: listLabels(router) })) });
}

function applyFilter() {
  setPageParameter("filter", getElement("router-filter").value.trim());
  updateTable({ pageIndex: 0 });
}

export function filterRouters(filter) {
  getElement("router-filter").value = filter;
  applyFilter();
  getElement("router-panel").scrollIntoView({ block: "nearest" });
}

getElement("router-filter").value = getPageParameter("filter");
if (getPageParameter("filter")) linkPanel(getElement("router-filter"));
getElement("router-filter").addEventListener("input", applyFilter);
getElement("previous-page").addEventListener("click", () => updateTable({ pageIndex: table.pageIndex - 1 }));
getElement("next-page").addEventListener("click", () => updateTable({ pageIndex: table.pageIndex + 1 }));
