# Open bug: ambiguous-router-name-selects-any-network

Bug 161. A model tester found it. It is open, and no fix has been tried.

If two members use one router name, a federation operator gets either network's answer.

Cause, as the tester read the code: operator/fleet/fleet.go `FindRouter` and `FindRouterCA` stop at the first match;
dashboard/static/routers.js `selectRouter(name)`.

The expected-failure test is [its script](../knownissues/scripts/ambiguous-router-name-selects-any-network).
