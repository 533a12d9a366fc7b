// The looking glass. Its query is in the page's URL, so a result can be linked to.

import { createBadge, createElement, createNote, getElement, setContent } from "./dom.js";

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
let latestQuery;

function createHop({ asn, count, ski, result }) {
  return createElement("li", {}, createElement("b", {}, `AS${asn}${count === 1 ? "" : ` ×${count}`} `), createBadge(result),
    ski && createElement("code", { title: ski }, `key ${ski.slice(0, 12)}`), createElement("small", {}, hopExplanations[result]));
}

function createRoute(route) {
  const facts = [`local preference ${route.local_pref}`, `origin ${route.origin_state}`,
    route.retained && "retained by graceful restart", route.communities && `communities ${route.communities.join(" ")}`];
  return createElement("div", { class: "route" },
    createElement("b", {}, route.peer ? `From ${route.peer} ` : "Originated here "), createBadge(route.state), " ", route.best && createBadge("best"),
    route.peer && createElement("small", {}, ` ${stateExplanations[route.state] ?? ""} (${facts.filter(Boolean).join(", ")})`),
    createElement("ol", { class: "hops" }, (route.hops ?? []).map(createHop)));
}

async function showRoutes() {
  const query = latestQuery = new URLSearchParams({ router: routerInput.value.trim(), prefix: prefixInput.value.trim() });
  history.replaceState(null, "", `?${query}`);
  setContent("routes", createNote("Loading…"));
  let content;
  try {
    const response = await fetch(`api/routes?${query}`);
    const detail = await response.json();
    if (!response.ok) throw new Error(detail.error);
    content = detail.routes?.length > 0
      ? [createNote(`${detail.prefix} at ${query.get("router")}`), ...detail.routes.map(createRoute)]
      : createNote(`${query.get("router")} has no route to ${query.get("prefix")}.`);
  } catch (error) {
    content = createNote(error.message, "error");
  }
  if (query === latestQuery) setContent("routes", content);
}

export function selectRouter(name) {
  routerInput.value = name;
  prefixInput.focus();
  if (prefixInput.value) showRoutes();
}

export function renderRouterNames({ routers }) {
  setContent("router-names", routers.map((router) => createElement("option", { value: router.name })));
}

getElement("route-form").addEventListener("submit", (event) => {
  event.preventDefault();
  showRoutes();
});

const initialQuery = new URLSearchParams(location.search);
routerInput.value = initialQuery.get("router") ?? "";
prefixInput.value = initialQuery.get("prefix") ?? "";
if (routerInput.value && prefixInput.value) showRoutes();
