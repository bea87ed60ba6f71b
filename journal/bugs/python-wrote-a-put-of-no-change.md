# Python wrote a put in which nothing differed

**Found by** an independent model tester, before its release. `put(ref, old, new)` with equal values made a commit, so an untouched dialog woke watches and made colleagues clash. Java and 0.7.0 write nothing.

**Cause.** Python checks that its class takes the combined fields, and makes that check by a plain `put` of them.

**Fix.** If the stored value is as it was, there is no new combination to check.

**Test.** `test_it_writes_nothing_if_no_field_differs`.
