# Import weighed an object by its spelling

**Found by** an independent model tester, who read `LineReader`.

**How it showed.** An export with an 11 MB object of empty numbers was refused as over 16 MiB, with any heap.

**Cause.** The parser keeps a lower bound on the stored size, so as to refuse a huge line early. It counted five bytes for `{"$empty": true}`, which is stored in one. The fix for
empty numbers brought that form in, but the mistake was older: a reference with a long id counted half the id's length.

**Fix.** Every special form counts only the bytes that it holds. The bound on the heap is unchanged.

**Test.** `TransferTest.anObjectIsWeighedByWhatItStoresAndNotByHowTheFileSpellsIt`. It uses long ids, since enough empty numbers need a larger heap than the tests have.

**Cost.** None.
