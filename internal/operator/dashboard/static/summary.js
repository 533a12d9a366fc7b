// The verdict, the alarms and the totals.

import { createBadge, createElement, createNote, formatCount, formatNumber, getElement, setContent } from "./dom.js";

const maxAlarmRows = 200;

const countMatches = (items, predicate) => items.filter(predicate).length;
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);

// findOmissions says why the totals over routers, and those over keys, are incomplete.
function findOmissions({ nodes, routers, signers }) {
  const describeCount = (count, noun, predicate) => count > 0 ? `${formatCount(count, noun)} ${predicate}` : "";
  const unidentified = describeCount(countMatches(nodes, (node) => !node.role), "daemon", "never answered");
  const reportedASNs = new Set(nodes.filter((node) => node.keys).map((node) => node.asn));
  return {
    routers: describeCount(countMatches(routers, (router) => !router.status), "router", "did not answer") || unidentified,
    keys: describeCount(countMatches(nodes, (node) => node.role === "ca" && node.asn && !reportedASNs.has(node.asn)), "CA", "did not answer")
      || unidentified || describeCount(countMatches(signers, (router) => !router.key), "signing router", "without a CA's report"),
  };
}

export function setVerdict(style, title, detail) {
  getElement("verdict").className = style;
  setContent("verdict", createElement("strong", {}, title), ` ${detail}`);
  document.title = `${title} – Pathseal`;
}

export function renderVerdict(model) {
  const { alarms, keys, nodes, signers } = model;
  const describeCounts = (...counts) => counts.filter(([count]) => count > 0).map(([count, noun]) => formatCount(count, noun));
  const failures = describeCounts(
    [countMatches(alarms, (alarm) => alarm.severity === "critical"), "critical alarm"],
    [countMatches(keys, (key) => key.overdue), "overdue key"],
    [countMatches(signers, (router) => router.status.view.state !== "fresh"), "stale view"]);
  const warnings = describeCounts(
    [countMatches(alarms, (alarm) => alarm.severity !== "critical"), "warning"],
    [sumValues(model.routers, (router) => router.status && router.status.peer_count - (router.established_count ?? 0)), "closed BGP session"],
    [countMatches(keys, (key) => key.current?.emergency), "running emergency rollover"]);
  const omission = findOmissions(model).keys;
  const details = [...failures, ...warnings, omission].filter(Boolean).join(", ");
  if (failures.length > 0) setVerdict("error", "Critical", details);
  else if (warnings.length > 0) setVerdict("warning", "Warning", details);
  else if (omission) setVerdict("warning", "Incomplete", details);
  else setVerdict("ok", "Healthy", `${formatCount(nodes.length, "daemon")} answered, with no alarm and no overdue key.`);
}

export function renderTotals(model) {
  const { keys, routers, signers, topology } = model;
  const omissions = findOmissions(model);
  const sumRoutes = (state) => sumValues(routers, (router) => router.status?.routes.best[state]);
  const signedCount = sumRoutes("valid") + sumRoutes("stale");
  const learnedCount = signedCount + sumRoutes("unsigned");
  const overdueCount = countMatches(keys, (key) => key.overdue);
  const describeFraction = (count, total, suffix = "") => ({ value: formatNumber(count), detail: `of ${formatNumber(total)}${suffix}`, isFailing: count < total });
  const createTotal = (id, label, omission, { value, detail, isFailing }) => createElement("div", { id, class: "total" },
    label, createElement("strong", { class: isFailing ? "error" : omission ? "muted" : "" }, value), createElement("small", {}, detail),
    omission && createElement("small", { class: "warning" }, `incomplete: ${omission}`));
  setContent("totals",
    createTotal("total-routers", "Routers reachable", omissions.routers, describeFraction(countMatches(routers, (router) => router.status),
      routers.length, ` in ${formatCount(new Set(routers.map((router) => router.asn)).size, "network")}`)),
    createTotal("total-sessions", "BGP peers established", omissions.routers,
      describeFraction(sumValues(routers, (router) => router.established_count), sumValues(routers, (router) => router.status?.peer_count))),
    createTotal("total-signing", "Routers signing", omissions.routers, describeFraction(countMatches(signers, (router) => router.status.signing_ski),
      signers.length, ` in ${formatCount(topology.islands.length, "island")}`)),
    createTotal("total-signed", "Signed best routes", omissions.routers,
      { value: `${(100 * signedCount / (learnedCount || 1)).toFixed(1)}%`, detail: `of ${formatNumber(learnedCount)}` }),
    createTotal("total-views", "Fresh views", omissions.routers,
      describeFraction(countMatches(signers, (router) => router.status.view.state === "fresh"), signers.length)),
    createTotal("total-rollovers", "Rollovers in flight", omissions.keys,
      { value: countMatches(keys, (key) => key.current), detail: `${countMatches(keys, (key) => key.current?.emergency)} emergency` }),
    createTotal("total-overdue", "Overdue keys", omissions.keys,
      { value: overdueCount, detail: `of ${formatNumber(countMatches(keys, (key) => key.active_ski))} active`, isFailing: overdueCount > 0 }));
}

export function renderAlarms({ alarms }) {
  getElement("alarm-panel").hidden = alarms.length === 0;
  alarms.sort((left, right) => (right.severity === "critical") - (left.severity === "critical"));
  const rows = alarms.slice(0, maxAlarmRows).map(({ severity, node, code, text }) =>
    createElement("div", { class: "entry", "data-key": `${node.asn}/${node.role}/${node.name}/${code}` },
      createBadge(severity), createElement("b", {}, `${node.role} ${node.name}`), createElement("code", {}, code), createElement("span", {}, text)));
  setContent("alarms", rows, alarms.length > rows.length && createNote(`and ${alarms.length - rows.length} more`));
}
