# A large value in a full cache was decoded at every read

**Found by** an independent model tester, with a catalogue of 170,000 entries in a cache of 64 MB.

**Cause.** Decoded values go before any page, down to a 32nd of the cache. They win more room only from pages that are cold, and that is judged after hundreds of decodes, whatever each costs.

**Fix.** `HotValues` counts time in bytes: those of large values decoded, and of pages evicted. A value of a 256th of the cache or more that returns three times in a row, each within half a cache of that, counts as part of its page.
Such values get half the cache at most, and earn their place anew after two caches' worth. A scan of more large values than fit makes none hot.

**Wrong guess.** At first large objects used the table that notices repeated decodes of small ones. Small decodes between two reads erased their entries, so all 768 reads still decoded.
And in a round of ten values, of which four fit, pages were evicted, probably because those that collided in the table went uncounted. Large objects now have an exact list.

**Cost.** A hot value pushes pages out, which may have to be fetched again. It does not while a cache file's cache has never overflowed, since offline work needs those pages. A value of over half the cache is never kept in a full one.

**Tests.** `CacheCostsTest.aHotValueStaysDecodedInAFullCache`, and three in `DecodedValuesTest`. The tester's program decodes the catalogue in none of its 200 reads.
