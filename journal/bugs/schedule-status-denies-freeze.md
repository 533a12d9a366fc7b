# `schedule status` denied a freeze

Found by a model tester.

**Symptom.** A CA with an empty data directory answered "not frozen" during an outage of the repository.

**Cause.** The handler answered before the CA knew the member's state.

**Fix.** Like `roa list`, it requires a confirmed lease and the state.

**Test.** `TestCAWithoutTheMembersStateDoesNotDenyAFreeze`.

**Cost.** The command fails while the repository is unreachable.
