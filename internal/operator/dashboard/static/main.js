// Polls the snapshot, joins the routers' and the CAs' reports, and renders each panel.

import { renderKeyAges, renderViewAges } from "./charts.js";
import { createBadge, createElement, createNote, createRow, formatCount, formatNumber, getElement, setContent } from "./dom.js";
import { renderIslands } from "./islands.js";
import { renderRouterNames } from "./looking-glass.js";
import { renderRollovers } from "./rollovers.js";
import { renderRouters } from "./routers.js";

const pollIntervalMs = 1500;
const requestTimeoutMs = 120000;
const maxAlarmRows = 200;

function buildModel({ time, nodes, topology }) {
  const getAge = (timestamp) => (Date.parse(time) - Date.parse(timestamp)) / 1000;
  const keys = nodes.flatMap((node) => node.keys ?? []).map((key) => ({
    ...key,
    ageSeconds: getAge(key.activated_at),
    lifetimeSeconds: getAge(key.activated_at) - getAge(key.overdue_at),
  }));
  const keysByRouter = new Map(keys.map((key) => [`${key.asn}/${key.router}`, key]));
  const islandIndexes = new Map(topology.islands.flatMap((asns, index) => asns.map((asn) => [asn, index])));
  const routers = nodes.filter((node) => node.role === "router").map((node) => ({
    ...node,
    status: node.router,
    key: keysByRouter.get(`${node.asn}/${node.name}`),
    islandIndex: node.router?.bgpsec ? islandIndexes.get(node.asn) : undefined,
  }));
  const alarms = nodes.flatMap((node) => [
    ...(node.error ? [{ severity: "critical", code: "unreachable", text: node.error }] : []),
    ...(node.alarms ?? []),
  ].map((alarm) => ({ ...alarm, node })));
  const signers = routers.filter((router) => router.status?.bgpsec);
  return { getAge, keys, routers, signers, alarms, topology, islandIndexes };
}

function renderTotals({ keys, routers, signers, topology }) {
  const count = (items, predicate) => items.filter(predicate).length;
  const sumRoutes = (state) => routers.reduce((sum, router) => sum + (router.status?.routes.best[state] ?? 0), 0);
  const signedCount = sumRoutes("valid") + sumRoutes("stale");
  const learnedCount = signedCount + sumRoutes("unsigned");
  const reachableCount = count(routers, (router) => router.status);
  const freshCount = count(signers, (router) => router.status.view.state === "fresh");
  const overdueCount = count(keys, (key) => key.overdue);
  const totals = [
    ["Routers reachable", formatNumber(reachableCount), `of ${formatNumber(routers.length)} in ${formatCount(new Set(routers.map((router) => router.asn)).size, "network")}`, reachableCount < routers.length],
    ["Routers signing", formatNumber(count(signers, (router) => router.status.signing_ski)), `in ${formatCount(topology.islands.length, "island")}`],
    ["Signed best routes", `${(100 * signedCount / (learnedCount || 1)).toFixed(1)}%`, `of ${formatNumber(learnedCount)}`],
    ["Rollovers in flight", count(keys, (key) => key.current), `${count(keys, (key) => key.current?.emergency)} emergency`],
    ["Fresh views", formatNumber(freshCount), `of ${formatNumber(signers.length)}`, freshCount < signers.length],
    ["Overdue keys", overdueCount, `of ${formatNumber(count(keys, (key) => key.active_ski))} active`, overdueCount > 0],
  ];
  setContent("totals", totals.map(([label, value, detail, isFailing]) => createElement("div", { class: "total" },
    label, createElement("strong", { class: isFailing ? "error" : "" }, value), createElement("small", {}, detail))));
}

function renderAlarms({ alarms }) {
  getElement("alarm-panel").hidden = alarms.length === 0;
  alarms.sort((left, right) => (right.severity === "critical") - (left.severity === "critical"));
  const rows = alarms.slice(0, maxAlarmRows).map(({ severity, node, code, text }) =>
    createRow(createBadge(severity), createElement("b", {}, `${node.role} ${node.name}`), createElement("code", {}, code), text));
  setContent("alarms", createElement("table", {}, rows), alarms.length > rows.length ? createNote(`and ${alarms.length - rows.length} more`) : []);
}

async function pollSnapshot() {
  const connection = getElement("connection");
  try {
    if (document.hidden) return;
    const response = await fetch("api/snapshot", { signal: AbortSignal.timeout(requestTimeoutMs) });
    const snapshot = await response.json();
    if (!response.ok) throw new Error(snapshot.error);
    const model = buildModel(snapshot);
    for (const render of [renderTotals, renderAlarms, renderRollovers, renderKeyAges, renderViewAges, renderIslands, renderRouterNames, renderRouters]) {
      render(model);
    }
    connection.textContent = `Updated ${new Date(snapshot.time).toISOString().slice(11, 19)} UTC`;
    connection.className = "muted";
    document.body.className = "";
  } catch (error) {
    connection.textContent = `Data is out of date: ${error.message}`;
    connection.className = "error";
    document.body.className = "disconnected";
  } finally {
    setTimeout(pollSnapshot, pollIntervalMs);
  }
}

pollSnapshot();
