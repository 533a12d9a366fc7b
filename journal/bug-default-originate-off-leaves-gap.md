# Open bug: default-originate-off-leaves-gap

Bug 178. A model tester found it. It is open, and no fix has been tried.

Turning `default_originate` off withdraws a learned default route for a moment.

Cause, as the tester read the code: `sendDefaultRoutes` in router/egress/defaults.go.

The expected-failure test is [its script](../knownissues/scripts/default-originate-off-leaves-gap).
