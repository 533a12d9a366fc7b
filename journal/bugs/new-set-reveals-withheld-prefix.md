# A regrouping named a withheld prefix

Bug 104, found by a model tester.

**Symptom.** After a ROA had made an export rule reject an own prefix, sets formed later still named that prefix.

**Cause.** Only a change of the selected route took a prefix out of its set, and a regrouping merges all assigned prefixes.

**Fix.** A sender whose rules use the origin state releases each own prefix that they reject. Other changes of the result need a
reload, which already gives the sender new sets. Releasing every prefix that a ROA change covers was rejected: it would form and sign
sets needlessly.

**Test.** `TestRegroupingOmitsAPrefixThatAROAMadeWithheld`.

**Cost.** One lock per rejected own prefix under such rules.
