# A restarted CA left an earlier manifest published after a recovery

Bug 173. A model tester found it. The recovered disk lacked a CA's last publication, and that CA had restarted. Running caches refused the
lower manifest number, so the member's routes were unsigned until the next publication.

## Cause

A CA published again only if its objects or the length of its CRL differed from the repository's.

## Fix

A read-back also compares the manifest number with the last one that this CA issued, and any difference causes a new manifest. A test for a
higher saved number alone would miss a standby or restored CA. One case remains: a CA that takes over and whose own last manifest is exactly
the recovered one.

## Tests

`TestStartedPublisherReplacesAManifestThatIsNotItsLatest` failed before the fix. The tester's script passes.

## Cost

One more publication at a takeover or restore.
