# Open bug: lab-refuses-renewal

Bug 128. A model tester found it. It is open, and no fix has been tried.

`federation renew` is refused in a lab.

The expected-failure test is [its script](../knownissues/scripts/lab-refuses-renewal).
