# An upgraded standby applied an old removal to an enrolment by v0.4.0

Found by a model tester. Such an enrolment has no time, but its subject has a version, with which [a start now compares the table's time](rewritten-roa-file-revives-old-removal.md).
