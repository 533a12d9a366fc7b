# Replaced credentials with a short lifetime expired without a renewal

Found by a model tester.

**Symptom.** A running router got credentials with `--lifetime 2m`, and did not try to renew them.

**Cause.** The renewal loop slept for up to an hour on the previous certificate's schedule.

**Fix.** It looks for a replaced certificate every 30 seconds. So does the renewal of a membership.

**Test.** `TestHolderRenewsAShortLivedReplacementWhenThatIsDue`.

**Cost.** Two more wake-ups a minute, except in hosted CAs.
