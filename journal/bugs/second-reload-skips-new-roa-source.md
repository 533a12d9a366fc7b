# Bug 462: a second reload did not wait for the ROA source that the first had added

A model tester found this unreleased regression of bug 447's fix. One reload added a source that took 1.5 s to answer, and the next at once added
a rule that needed it. A route was withdrawn until the answer.

**Cause.** Each reload cleared the mark of an added source.

**Fix.** A reload awaits every source that was added less than a refresh timeout earlier.

**Test.** `TestLaterReloadAwaitsAnAddedSourceOnlyWithinARefreshTimeout`, and the tester's script.

**Cost.** None.
