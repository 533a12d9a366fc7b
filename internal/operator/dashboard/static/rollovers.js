// The rollovers in flight: phase, drain progress, and what each waits for.

import { createBadge, createElement, createNote, formatCount, formatList, formatNumber, formatSeconds, setContent } from "./dom.js";
import { formatRouterName } from "./names.js";
import { createRolloverOmissions } from "./omissions.js";

const phases = ["publish", "stage", "switch", "drain", "revoke", "purge"];
const maxRowCount = 100;

// A router that has routes under the old key, or has not answered yet, usually waits for a router with another cause.
const rankRouter = ({ cause }) => ["dependent", "no_answer"].includes(cause) ? 2 : cause === "slow_session" ? 1 : 0;

// createRouterList names the first routers with their cause, and opens to show all that the CA names.
function createRouterList(label, named, count, getAge) {
  if (!named) return null;
  const routers = named.toSorted((left, right) => rankRouter(left) - rankRouter(right));
  const names = formatList(routers.map(({ asn, router, reason }) => `${formatRouterName(asn, router)} (${reason})`), count, 2);
  return createElement("details", { "data-key": label }, createElement("summary", { class: "warning" }, `${label} ${names}`),
    routers.map(({ router, asn, reason, next_step: nextStep, wait_ends_at: waitEndsAt }) => createElement("div", {},
      `${router} (AS${asn}): ${reason}.`, nextStep && ` Next step: ${nextStep}.`,
      waitEndsAt && ` The wait ends in ${formatSeconds(-getAge(waitEndsAt))}.`)));
}

function createPhases({ phase }) {
  const currentIndex = phases.indexOf(phase);
  if (currentIndex < 0) return createBadge(phase);
  return createElement("div", { class: "phases" }, phases.map((name, index) =>
    createBadge(name, index === currentIndex ? "active" : index < currentIndex ? "ok" : "muted")));
}

function createProgress({ phase, drain, deadline, wait_reason: waitReason, emergency, durable }, getAge) {
  const isDraining = phase === "drain" && drain?.peak_route_count > 0;
  const facts = [
    isDraining && (drain.route_count === 0 ? "no route left"
      : `${formatCount(drain.route_count, "route")} left, ${formatNumber(Math.round(drain.routes_per_second))} a second`),
    deadline && `deadline in ${formatSeconds(-getAge(deadline))}`, waitReason,
      emergency && !durable && "the repository does not have the request yet",
  ];
  return createElement("div", { class: "detail" },
    isDraining && createElement("progress",
      { max: drain.peak_route_count, value: drain.peak_route_count - drain.route_count, "aria-label": "Drained routes" }),
    createElement("small", {}, facts.filter(Boolean).join("; ")));
}

export function renderRollovers(model) {
  const { keys, getAge } = model;
  const inFlight = keys.filter((key) => key.current).sort(({ current: left }, { current: right }) =>
    right.emergency - left.emergency || getAge(right.started_at) - getAge(left.started_at));
  const rows = inFlight.slice(0, maxRowCount).map(({ router, asn, current }) =>
    createElement("div", { class: "entry", "data-key": `${asn}/${router}` },
    createElement("b", {}, router), `AS${asn}`, createBadge(current.emergency ? "emergency" : "scheduled"),
    createElement("span", { class: "elapsed" }, formatSeconds(getAge(current.started_at))), createPhases(current),
      createProgress(current, getAge),
    createRouterList("Held by", current.holdouts, current.holdout_count, getAge),
    createRouterList("Skipped", current.skipped, current.skipped_count, getAge),
    createRouterList("Extent unknown because of", current.non_reporting, current.non_reporting && current.non_reporting_count, getAge),
    current.signer_not_stopped && createElement("small", { class: "detail error" }, `${router} was not told to stop signing.`),
    current.overridden && createBadge("overridden")));
  setContent("rollovers", createRolloverOmissions(model), rows,
    inFlight.length > rows.length && createNote(`and ${inFlight.length - rows.length} more`),
    rows.length === 0 && createNote("None."));
}
