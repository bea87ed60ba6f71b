# A save overwrote a root whose change was never shown

Found by an independent model tester. A display showed a root, a colleague changed it, and the display then showed another of its bucket. An edit of the first was saved with no clash.

**Cause.** The display noted the version of the whole bucket.

**Fix.** See [roots go by name](../decisions/roots-go-by-name.md), which also has the cost.

**Test.** `SessionRootsTest.showingOneRootShowsNoOther`.
