# Open bug: recovery-loses-federation-revocation-cause

Bug 9. A model tester found it. It is open, and no fix has been tried.

A recovery turns the federation's revocation into the member's, and the key leaves the SLURM file.

The expected-failure test is [its script](../knownissues/scripts/recovery-loses-federation-revocation-cause).
