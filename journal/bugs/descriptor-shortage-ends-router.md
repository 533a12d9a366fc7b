# A shortage of file descriptors ended the router

Bug 83, found by a model tester.

**Symptom.** With an ECMP route of another protocol and no free descriptor, a link that came up made the router exit with 1.

**Cause.** A dump of the kernel's state opens netlink sockets, and `Monitor.Run` returned its error. The recovery from lost events did
the same.

**Fix.** A failed dump is logged and repeated every second as a recovery from lost events. Events still apply meanwhile, so a link
failure still ends sessions. Sockets that stay open were rejected: they cover no other cause of a failed dump.

**Test.** `TestMonitorOutlastsADescriptorShortage`.

**Cost.** A path that the kernel revives during the shortage is used up to a second after its end.
