# An emergency revoked a confirmed external key

Found by a model tester who reviewed the fixes of orders and emergencies. The operator had enrolled the following key before the confirmation.

**Cause.** That enrolment [withdrew the offered key](enrolment-in-switch-keeps-next-key.md), and its confirmation left it retired.

**Fix.** The confirmation makes it active again and completes the switch.

**Test.** `TestConfirmationOfAWithdrawnKeyCompletesTheSwitch`.
