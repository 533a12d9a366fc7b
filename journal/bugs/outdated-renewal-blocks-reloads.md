# An outdated renewal blocked every reload

Bug 188. A model tester found it. The member had installed a renewal from a trust anchor directory that lacked a change of prefixes.

**Cause.** A reload fell back on the published certificate only if `certificate_file` was unchanged.

**Fix.** It also does so if the file's notBefore, which orders changes of resources, is not later than the published one's. `config check`
reaches no repository and still judges by the file.

**Test.** `TestReloadAcceptsACertificateFileThatIsOlderThanThePublishedOne` fails without the fix.

**Cost.** None.
