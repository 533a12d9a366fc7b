// The looking glass.

import { createBadge, createElement, createNote, createSKI, getElement, setContent } from "./dom.js";
import { bindQueryForm } from "./poller.js";

const hopExplanations = {
  "verified": "Signed with a published key of this AS",
  "bad-signature": "The signature does not match the path",
  "unknown-key": "The view has no such key for this AS",
  "withdrawn-key": "The key was revoked or has expired",
  "unsigned": "No signature reached this router",
};
const stateExplanations = {
  valid: "Every hop verifies in a fresh view.",
  stale: "Every hop verifies, but the view is stale.",
  unsigned: "The path crossed a router that does not sign.",
  pending: "Not used until a missing key arrives.",
  invalid: "Not used.",
};

const [routerInput, prefixInput] = [getElement("route-router"), getElement("route-prefix")];

function createHop({ asn, count, ski, result }) {
  return createElement("li", {}, createElement("b", {}, `AS${asn}${count === 1 ? "" : ` ×${count}`} `), createBadge(result),
    createSKI(ski), createElement("small", {}, hopExplanations[result]));
}

function createRoute(route) {
  const facts = [`local preference ${route.local_pref}`, `origin ${route.origin_state}`,
    route.retained && "retained by graceful restart", route.communities && `communities ${route.communities.join(" ")}`];
  return createElement("div", { class: "route", "data-key": route.peer },
    createElement("b", {}, route.peer ? `From ${route.peer} ` : "Originated here "), createBadge(route.state), " ", route.best && createBadge("best"),
    route.peer && createElement("small", {}, ` ${stateExplanations[route.state] ?? ""} (${facts.filter(Boolean).join(", ")})`),
    createElement("ol", { class: "hops" }, (route.hops ?? []).map(createHop)));
}

function createRoutes(detail, query) {
  if (!detail.routes?.length) return createNote(`${query.get("router")} has no route to ${query.get("prefix")}.`);
  return [createNote(`${detail.prefix} at ${query.get("router")}`), ...detail.routes.map(createRoute)];
}

export function selectRouter(name) {
  routerInput.value = name;
  prefixInput.focus();
  if (prefixInput.value) getElement("route-form").requestSubmit();
}

export function renderRouterNames({ routers }) {
  setContent("router-names", routers.map((router) => createElement("option", { value: router.name })));
}

bindQueryForm("route-form", "routes", "api/routes", createRoutes);
