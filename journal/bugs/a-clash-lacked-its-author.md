# A clash lacked its author

Found by a model review of the code. The manual promises each clash's author, but a list that spanned over 100 commits had none for the rest. Far from the cluster, the search for keys also ended after 3 s.

**Cause.** Each author took a round trip, so the search had limits of its own.

**Fix.** `Culprits` asks for authors in batches, and both limits are gone. Only the call's timeout ends the search, and the clashes are then listed with the authors found so far.

**Cost.** Each commit that changed a key or deleted an object still takes a few round trips. So a long list can take the whole timeout, above all far from the cluster. That was not measured.

**Tests.** `SessionQueryTest.everyClashHasItsAuthor` and `everyClashOverAKeyOrADeletionHasItsAuthorAndType`. Neither has a distant client.
