// The verdict, the alarms and the totals.

import { createBadge, createElement, createNote, formatCount, formatNumber, getElement, setContent } from "./dom.js";
import { findOmissions } from "./omissions.js";

const maxAlarmRows = 200;

const countMatches = (items, predicate) => items.filter(predicate).length;
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);

export function setVerdict(style, title, detail) {
  getElement("verdict").className = style;
  setContent("verdict", createElement("strong", {}, title), ` ${detail}`);
  document.title = `${title} – Pathseal`;
}

export function renderVerdict({ verdict }) {
  setVerdict({ Healthy: "ok", Warning: "warning", Critical: "error" }[verdict.level], verdict.level, `${verdict.summary}.`);
}

export function renderTotals(model) {
  const { keys, routers, signers, topology } = model;
  const omissions = findOmissions(model);
  const sumRoutes = (state) => sumValues(routers, (router) => router.status?.routes.best[state]);
  const signedCount = sumRoutes("valid") + sumRoutes("stale") + sumRoutes("retired");
  const learnedCount = signedCount + sumRoutes("unsigned");
  const overdueCount = countMatches(keys, (key) => key.overdue);
  const describeFraction = (count, total, suffix = "") =>
    ({ value: formatNumber(count), detail: `of ${formatNumber(total)}${suffix}`, isFailing: count < total });
  const createTotal = (id, label, omission, { value, detail, isFailing }) => createElement("div", { id, class: "total" },
    label, createElement("strong", { class: isFailing ? "error" : omission ? "muted" : "" }, value), createElement("small", {}, detail),
    omission && createElement("small", { class: "warning" }, `incomplete: ${omission}`));
  setContent("totals",
    createTotal("total-routers", "Routers reachable", omissions.routers, describeFraction(countMatches(routers, (router) => router.status),
      routers.length, ` in ${formatCount(new Set(routers.map((router) => router.networkASN)).size, "network")}`)),
    createTotal("total-sessions", "BGP peers established", omissions.routers,
      describeFraction(sumValues(routers, (router) => router.established_count),
        sumValues(routers, (router) => router.status?.peer_count))),
    createTotal("total-signing", "Routers signing", omissions.routers,
      describeFraction(countMatches(signers, (router) => router.status.signing_ski && !router.signsWithRevokedKey),
        signers.length, ` in ${formatCount(topology.islands.length, "island")}`)),
    createTotal("total-signed", "Signed best routes", omissions.routers,
      { value: `${(100 * signedCount / (learnedCount || 1)).toFixed(1)}%`, detail: `of ${formatNumber(learnedCount)}` }),
    createTotal("total-views", "Fresh views", omissions.routers,
      describeFraction(countMatches(signers, (router) => router.status.view.state === "fresh"), signers.length)),
    createTotal("total-rollovers", "Rollovers in flight", omissions.rollovers,
      { value: countMatches(keys, (key) => key.current), detail: `${countMatches(keys, (key) => key.current?.emergency)} emergency` }),
    createTotal("total-overdue", "Overdue keys", omissions.keys,
      { value: overdueCount, detail: `of ${formatNumber(countMatches(keys, (key) => key.active_ski))} active`,
        isFailing: overdueCount > 0 }));
}

export function renderAlarms({ verdict: { alarms } }) {
  getElement("alarm-panel").hidden = alarms.length === 0;
  const rows = alarms.slice(0, maxAlarmRows).map(({ severity, source, code, text }) =>
    createElement("div", { class: "entry", "data-key": `${source}/${code}` },
      createBadge(severity), createElement("b", {}, source), createElement("code", {}, code), createElement("span", {}, text)));
  setContent("alarms", rows, alarms.length > rows.length && createNote(`and ${alarms.length - rows.length} more`));
}
