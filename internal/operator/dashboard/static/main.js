// Polls the snapshot, joins the routers' and the CAs' reports, and renders each panel.

import { renderKeyAges, renderViewAges } from "./charts.js";
import { formatTime, setContent } from "./dom.js";
import { renderHistory } from "./history.js";
import { renderIslands } from "./islands.js";
import { updateKeySigners } from "./key-search.js";
import { renderRouterNames } from "./looking-glass.js";
import { setRouters } from "./names.js";
import { renderOrders } from "./order.js";
import { renderQueryResults, showLinkedPanel, startPolling } from "./poller.js";
import { renderRollovers } from "./rollovers.js";
import { renderRouters } from "./routers.js";
import { renderAlarms, renderTotals, renderVerdict, setVerdict } from "./summary.js";

const selectEarlier = (first, second) => !first || Date.parse(second) < Date.parse(first) ? second : first;

// joinKeys covers every router in the ledger. A CA's report adds the details, but cannot extend the federation's limit.
function joinKeys(ledger, nodes, getAge) {
  const keys = new Map((ledger.keys ?? []).map((key) => [`${key.asn}/${key.router}`, key]));
  for (const key of nodes.flatMap((node) => node.keys ?? [])) {
    const recorded = keys.get(`${key.asn}/${key.router}`);
    const isSameKey = recorded && recorded.active_ski === key.active_ski;
    keys.set(`${key.asn}/${key.router}`,
      isSameKey ? { ...key, overdue: key.overdue || recorded.overdue,
        overdue_at: selectEarlier(key.overdue_at, recorded.overdue_at) } : key);
  }
  for (const [id, key] of keys) {
    // A frozen schedule rolls a key long after its limit, and the ledger knows only the limit.
    const dueAt = selectEarlier(key.due_at, key.overdue_at);
    keys.set(id, {
      ...key, dueAt, dueInSeconds: -getAge(dueAt), ageSeconds: getAge(key.activated_at),
      lifetimeSeconds: getAge(key.activated_at) - getAge(key.overdue_at),
    });
  }
  return keys;
}

// findRevocationAges returns, for each router that did not confirm a revocation, the age of the latest one.
function findRevocationAges(rollovers, getAge) {
  return new Map(rollovers.toReversed().filter((rollover) => rollover.revocation_acknowledged_at).flatMap((rollover) =>
    (rollover.holdouts ?? []).map(({ asn, router }) => [`${asn}/${router}`, getAge(rollover.revocation_acknowledged_at)])));
}

function buildModel({ time, verdict, nodes, topology, history, ledger, orders = [], unreported_members: unreportedMembers = [] }) {
  const getAge = (timestamp) => (Date.parse(time) - Date.parse(timestamp)) / 1000;
  const keys = joinKeys(ledger, nodes, getAge);
  const revocationAges = findRevocationAges([...[...keys.values()].flatMap((key) => key.current ?? []), ...history], getAge);
  const islandIndexes = new Map(topology.islands.flatMap((asns, index) => asns.map((asn) => [asn, index])));
  const routers = nodes.filter((node) => node.role === "router").map((node) => {
    const key = keys.get(`${node.asn}/${node.name}`) ?? keys.get(`${node.router?.asn}/${node.name}`);
    return {
      ...node, key, status: node.router,
      networkASN: node.router?.asn ?? node.asn, // node.asn is that of the member.
      islandIndex: node.router?.bgpsec ? islandIndexes.get(node.router.asn) : undefined,
      signsWithRevokedKey: node.signs_with_revoked_key || key?.revoked_signing_ski && key.revoked_signing_ski === node.router?.signing_ski,
      hasMissedRevocation: node.missed_revocation || node.router?.view.age_seconds > revocationAges.get(`${node.asn}/${node.name}`),
      isInFallback: node.alarms?.some((alarm) => alarm.code === "unsigned_fallback"),
    };
  });
  const listedKeys = new Set(routers.map((router) => router.key));
  const unlistedRouters = [...keys.values()].filter((key) => !listedKeys.has(key))
    .map((key) => ({ asn: key.asn, networkASN: key.asn, name: key.router, key, isUnlisted: true }));
  const signers = routers.filter((router) => router.status?.bgpsec);
  return {
    getAge, verdict, nodes, routers, unlistedRouters, signers, topology, history, islandIndexes, ledger, unreportedMembers,
    orders, keys: [...keys.values()],
  };
}

function showSnapshot(snapshot) {
  const model = buildModel(snapshot);
  setRouters([...model.routers, ...model.unlistedRouters]);
  for (const render of [renderVerdict, renderTotals, renderAlarms, renderOrders, renderRollovers, renderHistory, renderKeyAges,
    renderViewAges, renderIslands, renderRouterNames, renderRouters, updateKeySigners]) {
    render(model);
  }
  renderQueryResults();
  setContent("connection", `Updated ${formatTime(snapshot.time).slice(11)} UTC`);
  document.body.className = model.routers.length > 0 ? "" : "no-routers";
  showLinkedPanel();
}

function showFailure(reason) {
  renderQueryResults();
  setVerdict("error", "Unknown", `The figures below are out of date: ${reason}`);
  document.body.classList.add("disconnected");
}

startPolling("api/snapshot", showSnapshot, showFailure);
