# A dead bridge left commits that could not be resolved

**Found by** an independent model tester.

**How it showed.** Several Python threads shared a bridge, which was killed. For 5 of 205 commits in doubt, `resolve` said `Unknown`, though they had applied.

**Cause.** The cluster keeps one outcome for each lane of a client. The library reused a lane as soon as Java had the answer, so another thread's commit could erase it before Python had heard.

**Fix.** The bridge frees the lane only once the line that tells the outcome is in the pipe.

**A test that no fix could pass.** The tester's first test threw away an answer that the bridge had already written. A pipe does not lose that, so it was replaced.

**Cost.** A lane stays busy for one more write to the pipe.

**Test.** `RemoteBodyTest`, which commits in that very gap. It failed before the fix.
