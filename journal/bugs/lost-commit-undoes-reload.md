# A lost commit or another host's outbox undid a reload

Found by a model review of the authority logs, before their release.

**How it showed.** After `repo recover`, a reload changed a router. A holder then returned a lost change of the same router, which won.
Likewise, a change that a host had queued in an outage undid a later reload at another host when that host started.

**Cause.** Every reload passes through the outbox, whose commit counted as a replay from its base revision. A replay from the same or an
earlier base is no conflict, which was meant to keep the order of one outbox. An outbox also named its base only by revision, and a recovery reuses
revisions, so it overrode every later commit with a lower number. The model test queued only events without a subject.

**Fix.** A commit from an outbox is an ordinary decision. A queued file names the files before it, and its base by hash.
If that commit was lost, its replay gives the fork.

**Test.** `internal/authority/logclient/outbox_test.go`; all three tests failed.

**Cost.** If no holder has the lost base, a queued event is dropped when any retained commit has changed its subject; `config_differs` shows that.
