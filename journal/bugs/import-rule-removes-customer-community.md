# An import rule could remove customer_community

Bug 179, found by a model tester.

**Symptom.** A rule that removes the local AS's communities from a customer's routes removed the mark too, so other routers withheld
them from providers.

**Cause.** The community was added before the rules ran.

**Fix.** It is added after them.

**Test.** `TestImportRuleDoesNotRemoveTheCustomerCommunity`.

**Cost.** An import rule cannot take the mark off a customer's route.
