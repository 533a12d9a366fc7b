// Polls the snapshot, joins the routers' and the CAs' reports, and renders each panel.

import { renderKeyAges, renderViewAges } from "./charts.js";
import { formatTime, setContent } from "./dom.js";
import { renderHistory } from "./history.js";
import { renderIslands } from "./islands.js";
import "./key-search.js";
import { renderRouterNames } from "./looking-glass.js";
import { startPolling } from "./poller.js";
import { renderRollovers } from "./rollovers.js";
import { renderRouters } from "./routers.js";
import { renderAlarms, renderTotals, renderVerdict, setVerdict } from "./summary.js";

function listAlarms(node) {
  const alarms = node.alarms ?? [];
  if (node.error) return [{ severity: "critical", code: "unreachable", text: node.error }, ...alarms];
  return node.ready || alarms.length > 0 ? alarms : [{ severity: "warning", code: "not_ready", text: "The daemon is not ready." }];
}

// listKeys covers every router in the ledger. A CA's report adds the details, but cannot clear the federation's "overdue".
function listKeys(ledger, nodes) {
  const overdueSKIs = new Set(ledger.keys.filter((key) => key.overdue).map((key) => key.active_ski));
  return [...ledger.keys, ...nodes.flatMap((node) => node.keys ?? [])]
    .map((key) => ({ ...key, overdue: key.overdue || overdueSKIs.has(key.active_ski) }));
}

function buildModel({ time, nodes, topology, history, ledger }) {
  const getAge = (timestamp) => (Date.parse(time) - Date.parse(timestamp)) / 1000;
  const keysByRouter = new Map(listKeys(ledger, nodes).map((key) => [`${key.asn}/${key.router}`, {
    ...key,
    ageSeconds: getAge(key.activated_at),
    lifetimeSeconds: getAge(key.activated_at) - getAge(key.overdue_at),
  }]));
  const islandIndexes = new Map(topology.islands.flatMap((asns, index) => asns.map((asn) => [asn, index])));
  const routers = nodes.filter((node) => node.role === "router").map((node) => ({
    ...node,
    status: node.router,
    key: keysByRouter.get(`${node.asn}/${node.name}`) ?? keysByRouter.get(`${node.router?.asn}/${node.name}`),
    islandIndex: node.router?.bgpsec ? islandIndexes.get(node.asn) : undefined,
  }));
  const alarms = nodes.flatMap((node) => listAlarms(node).map((alarm) => ({ ...alarm, node })));
  if (ledger.error) alarms.push({ severity: "warning", code: "ledger_unavailable", text: ledger.error, node: { role: "repo", name: "ledger" } });
  const signers = routers.filter((router) => router.status?.bgpsec);
  return { getAge, nodes, keys: [...keysByRouter.values()], routers, signers, alarms, topology, history, islandIndexes };
}

function showSnapshot(snapshot) {
  const model = buildModel(snapshot);
  for (const render of [renderVerdict, renderTotals, renderAlarms, renderRollovers, renderHistory, renderKeyAges, renderViewAges,
    renderIslands, renderRouterNames, renderRouters]) {
    render(model);
  }
  setContent("connection", `Updated ${formatTime(snapshot.time)} UTC`);
  document.body.className = "";
}

function showFailure(reason) {
  setVerdict("error", "Unknown", `The figures below are out of date: ${reason}`);
  document.body.className = "disconnected";
}

startPolling("api/snapshot", showSnapshot, showFailure);
