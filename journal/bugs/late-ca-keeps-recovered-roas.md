# A CA that returned after a recovery kept the rolled-back ROAs

Bug 186. A model tester found it. Routes stayed origin-invalid until a reload. It was a regression from the fix of bug 106.

**Cause.** Regaining the lease from a standby counted as a takeover, which keeps the published ROAs and the routers' recorded ASNs.

**Fix.** The last holder of the earlier epoch applies its own files, as at a restart. A standby alone still keeps the recovered set, with
`config_differs`: it cannot tell a rollback from a change that its file lacks, and a change in the number of replicas also starts an epoch.

**Test.** `TestCAThatTakesTheLeaseBackAfterARecoveryPublishesItsROAs` fails without the fix.

**Cost.** It replaced a change that was made only at the standby, which became [bug 232](returning-ca-withdraws-later-roas.md).
