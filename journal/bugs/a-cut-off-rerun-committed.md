# A cut-off client committed the rerun of a `read`

**Found by** an independent model review of the promises that 0.5.0 had narrowed.

**How it showed.** A `read` found at its commit that a copy was stale, and ran again. Its client was cut off during that run, and the call still returned. The result was serializable, but the brief says that a cut-off client cannot commit.

**Cause.** To save a round trip, a rerun that ended within 100 ms committed on the answer that had failed the first run.

**Fix.** That exception and its clock are deleted. Each run needs an answer of its own.

**Cost.** A `read` that runs again takes two round trips instead of one. Two cases of `PulledPagesTest` and one of `QuickReadsTest` demanded the one, and now demand exactly one for each run.
`peak-a` sends [a sixth more requests](../measurements/cost-of-the-fixes.md). Letting quick reads run on old copies of hot objects (`riskHotCopies`) no longer saves a round trip, and could be deleted.

**Test.** `CutOffRerunTest`.
