# A node with 96 descriptors stopped listening

**Found by** an independent model tester, as a lead.

**How it showed.** With `ulimit -n 96` and 200 idle connections, every `accept` failed with "Too many open files" until they closed. The store could not have opened a file either.

**Cause.** Connections may take half of the descriptors, but an idle node needs 70 for itself.

**Fix.** A node refuses to start with a limit under 256, and says so. From there on, the other half is enough for itself and its store.

**Test.** `NodeBoundsTest.aNodeWithTooFewFilesDoesNotStart`. **Cost.** The upgrade step.
