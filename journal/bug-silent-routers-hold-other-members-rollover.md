# Open bug: silent-routers-hold-other-members-rollover

Bug 26. A model tester found it. It is open, and no fix has been tried.

One member's enrolled routers that do not run hold another member's drain without a deadline.

The expected-failure test is [its script](../knownissues/scripts/silent-routers-hold-other-members-rollover).
