# A watch of an index with a large root was silent

**Found by** an independent model tester. With keys of 200 characters, a watch of an index told of no change in a leaf if its client had read a neighbour of the root before.

**Cause.** A page comes without its values of over 8 KiB. The watch took a root whose value was withheld for an ordinary object, and so did not [follow its nodes](a-claimed-sum-still-changed.md).

**Fix.** A watch fetches a withheld value to see what it is, and remembers the ordinary ones.

**Cost.** Each large watched object that the cache lacks is fetched once, one after another, even if it never changes.

**Test.** `HiddenPartsTest.aWatchFollowsAnIndexWhoseRootIsTooLargeToComeWithItsPage`.
