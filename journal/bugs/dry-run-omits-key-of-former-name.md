# Bug 224: the dry run omitted the key of a former name

A model tester found it. For a renamed router that still signed with its former key, an emergency's dry run counted no route, and `key report` listed the
emergency twice.

**Cause.** The dry run and the emergency's request knew only the keys of the present name, and the report matched revocations with emergencies by name.

**Fix.** The dry run surveys the former keys and lists `no_drain` if the router signs with one. The emergency names that key, and the report also matches by it.

**Tests.** `TestEmergencyAndItsDryRunNameTheFormerKeyThatTheRouterSignsWith` and `TestEmergencyOfARenamedRouterHasOneRow`.

**Cost.** None.
