# Bug 158: commands selected a superseded trust anchor

A model tester cut a trust anchor off from the repository. About half of the `key revoke --as-federation` commands failed, although its successor was
listed.

- Cause: with the federation's credentials each address was a group of its own, so the first anchor to answer won.
- Fix: a search for one network's CA puts all unidentified addresses into one group, which compares their leases.
- Not covered: queries across all members with the federation's credentials still treat each unidentified address separately.
- Test: `TestFederationOperatorFindsTheSuccessorOfTheTrustAnchor`.
- Cost: a listed address that hangs delays the command by 0.5 s.
