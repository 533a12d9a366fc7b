# Open bug: manifest-alert-ignores-manifest-lifetime

Bug 171. A model tester found it. It is open, and no fix has been tried.

`PathsealManifestExpiring` ignores `manifest_lifetime`.

Cause, as the tester read the code: docs/alerts.yml:35 has four days; ca/monitoring.go uses 4/7 of the lifetime.

The expected-failure test is [its script](../knownissues/scripts/manifest-alert-ignores-manifest-lifetime).
