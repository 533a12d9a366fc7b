# A route that did not fit hid a route server's alternative

A model tester found it. A client got a withdrawal when the selected route exceeded its message size, although another client's route fitted.

**Cause.** The encoder found out after the dequeue, when no alternative can be selected any more. It also withdrew all prefixes of a group if the longest did not fit.

**Fix.** The dequeue decides, for each prefix, and handles the route like one that the policy refuses. A sum of lengths settles it for all routes but those near the limit, which are encoded on trial.
The later correction of the Adj-RIB-Out is gone. An alternative must fit in its unsigned form.

**Test.** `TestRouteServerSendsAnAlternativeToARouteThatDoesNotFit` fails without the fix.

**Cost.** A few additions for each group of routes, and the export actions once more for each candidate of an alternative.
