# A restored alternative clashed with unchanged objects

Found by an independent model tester. An edit read more than its cache held, and had 704 clashes after a restore.

**Cause.** The digests of what it read were taken from the cache after the body.

**Fix.** Those that are missing come from the history, as of the edit's snapshot.

**Cost.** Such an edit fetches them a second time.

**Test.** `RestoredAlternativesTest.anEditThatReadMoreThanItsCacheHoldsHasNoClashes`.
