# A ROA change that both CAs had accepted stayed unpublished

Bug 151, found by a model tester.

**How it showed.** Both CAs were reloaded while the active one lacked the repository. The standby took over and kept the earlier
ROAs.

**Cause.** A takeover always took the published set for the later one.

**Fix.** A process remembers the sets that its reloads have replaced, until it sees its own set published. If a takeover finds one
of them, it publishes its configuration.

**Options.** Trusting any reload of the standby would let one for another setting undo a later change at the active CA. A removal
leaves no object whose time could be compared.

**Test.** `TestTakeoverPublishesAReloadThatReplacedThePublishedROAs` fails without the fix.

**Cost.** Up to eight sets in memory. A change that is reverted at the active CA only, within the cycle before the standby's next
comparison, returns at a takeover.
