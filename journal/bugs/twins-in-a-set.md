# Two lookalikes in a set cost all its elements their unknown fields (K59)

**Found by** an independent model tester.

**How it showed.** Two elbows differed only in a field that an older tool lacked. A copy of any element of that set, even a tee, had no unknown fields.

**Cause.** An element that stands for several must not be traced to one of them, so `CollectionBinding` forgot the origins of the whole set.

**Fix.** All origins are kept, and only that of such an element is marked. In its own set it keeps all its twins. Anywhere else it is refused.

**Tests.** `UnseenPartsTest.twinsInASetCostNoElementItsUnknownFields` and `OlderToolTest.elementsThatASetShowsAsOneAreNotDropped`.

**Cost.** None.
