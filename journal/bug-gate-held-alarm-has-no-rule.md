# Open bug: gate-held-alarm-has-no-rule

Bug 135. A model tester found it. It is open, and no fix has been tried.

No alert rule covers `gate_held` without holdouts.

Cause, as the tester read the code: docs/alerts.yml:29 and :89.

The expected-failure test is [its script](../knownissues/scripts/gate-held-alarm-has-no-rule).
