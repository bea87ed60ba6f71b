# A cache that a group had filled erased other ships' roots

**Found by** an independent model tester. No release had it. Its fix below left the loss open for some clients, so [the cutting was undone](../decisions/a-group-gets-its-own-roots.md), and that fix and its test with it.

**How it showed.** A workstation's cache file was used with a group's credentials, and then with a writer's. The writer took existing roots for absent. Its `setRoot` of a new name was confirmed, and deleted 11 of 500 other roots. A running program whose key was replaced did the same, and a member of another group was denied its own roots.

**Cause.** A gateway [cuts the buckets](../decisions/a-group-gets-its-own-roots.md) that it sends to a group, and keeps their versions. Nothing tied a cached bucket to that group, so it passed validation and was written back short.

**The first fix.** A client that is welcomed outside the group for which its cache was filled starts a new cache, as for another database. The list of areas beside the cache file names the group, even one that has no area. A list that cannot be read vouches for nothing.
Dropping only the page of roots was weighed on paper: the list and the cache file would have to change in one step, which emptying the file already ensures.

**Cost.** Such a workstation fetches everything again, and so does one whose list is damaged. Its unsaved edits are kept.

**What it left open.** A client of 0.7.0 has no such rule, and a cache file that has lost its list counts as a writer's. Programs of 0.7.0 lost 8 of 403 roots that way. Only the servers could close that, and none of these was built:

- Cut buckets only for clients of 0.8.0 and later. A group could then read the names with an older library until `upgrade oldest-client 0.8`.
- Put a mark in each cut bucket, and refuse a commit that stores it. That stops the loss, but not the wrong reads.
- Tell a group other epochs, so that its cache is untrusted elsewhere. Session files record epochs too.

The `area grant` of 0.7.0 is accepted too, and stores no bucket again. A group that had cached them is then denied the new roots, or with 0.7.0 reads them as absent.

**Test.** `ChangedGroupTest`. Five cases failed without the fix, and those for a lost list and for a bare grant are expected to fail.
