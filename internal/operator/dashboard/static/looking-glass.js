// The looking glass.

import { createBadge, createElement, createNote, createSKI, getElement, setContent } from "./dom.js";
import { formatRouterName } from "./names.js";
import { bindQueryForm } from "./poller.js";

const hopExplanations = {
  "verified": "Signed with a published key of this AS",
  "bad-signature": "The signature does not match the path",
  "not-attested": "The signature does not cover this prefix",
  "unknown-key": "The view has no such key for this AS",
  "retired-key": "Signed with a key that a scheduled rollover has just revoked",
  "withdrawn-key": "The key was revoked or has expired",
  "unsigned": "No signature reached this router",
};
const stateExplanations = {
  valid: "Every hop verifies in a fresh view.",
  stale: "Every hop verifies, but the view is stale.",
  retired: "Every hop verifies, one under a key that a scheduled rollover has revoked. The route goes unless it is re-signed within 1.5 cycles of that.",
};

const [routerInput, prefixInput] = [getElement("route-router"), getElement("route-prefix")];

function createHop({ asn, count, ski, result }) {
  return createElement("li", {}, createElement("b", {}, `AS${asn}${count === 1 ? "" : ` ×${count}`} `), createBadge(result),
    createSKI(ski), createElement("small", {}, hopExplanations[result]));
}

// explainUnsigned gives only the causes that the router knows.
function explainUnsigned(route, { bgpsec, bgpsec_peers: bgpsecPeers = [], fallbacks = [] }) {
  if (!bgpsec) return "This router does not run BGPsec.";
  const key = fallbacks.find(({ peer }) => peer === route.peer)?.key;
  if (key) {
    return `Fallback: this router asked ${route.peer} for unsigned routes, because it cannot get key ${key.ski.slice(0, 12)} of AS${key.asn}.`;
  }
  if (!bgpsecPeers.includes(route.peer)) return `The session with ${route.peer} has no BGPsec.`;
  return `${route.peer} sent it without signatures: it or an earlier router does not sign, or is in fallback.`;
}

function listFacts(route) {
  return [
    `origin ${route.origin_state}`,
    route.peer && route.aspa_state && `ASPA ${route.aspa_state}`,
    route.peer && `local preference ${route.local_pref}`,
    route.blackhole ? "blackhole" : route.next_hop && `next hop ${route.next_hop}`,
    route.signature_format && `signature format ${route.signature_format}${route.prefix_set ? `,
      set size ${route.prefix_set.length}` : ""}`,
    route.communities && `communities ${route.communities.join(" ")}`,
    route.retained && "retained by graceful restart",
    route.customers_only && "not for providers and peers",
  ].filter(Boolean);
}

function createRoute(route, report) {
  const explanation = route.state === "unsigned" && route.peer ? explainUnsigned(route, report) : stateExplanations[route.state];
  return createElement("div", { class: "route", "data-key": route.peer },
    createElement("b", {}, route.peer ? `From ${route.peer} ` : "Originated here "), createBadge(route.state), " ",
    route.best && createBadge("best"), explanation && createElement("span", { class: "muted" }, ` ${explanation}`),
    route.reason && createNote(`Not used: ${route.reason}`, "error"),
    createElement("div", { class: "facts" },
      listFacts(route).map((fact) => createElement("small", { class: fact === "origin invalid" ? "error" : "" }, fact))),
    createElement("ol", { class: "hops" }, (route.hops ?? []).map(createHop)));
}

function createRoutes(report, query) {
  if (!report.routes?.length) return createNote(`${query.get("router")} has no route to ${query.get("prefix")}.`);
  return [createNote(`${report.prefix} at ${query.get("router")}`), report.routes.map((route) => createRoute(route, report))];
}

export function selectRouter(name) {
  routerInput.value = name;
  prefixInput.focus();
  if (prefixInput.value) getElement("route-form").requestSubmit();
}

export function renderRouterNames({ routers }) {
  setContent("router-names", routers.map((router) => createElement("option", { value: formatRouterName(router.asn, router.name) })));
}

bindQueryForm("route-form", "routes", "api/routes", createRoutes);
