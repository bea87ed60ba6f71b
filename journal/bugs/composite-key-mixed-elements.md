# A composite key mixed the elements of a list

**Found by:** An independent model tester. In Python, a pump with the ports (inlet, 150) and (outlet, 50) was found under (inlet, 50).

**Cause:** Only Java's declaration refused two fields in a collection. The table indexed their cross product.

**Fix:** Python refuses that declaration too, and one through a dict. Where keys are made, a member with several values in two fields is refused, whoever writes it.

**Cost:** Python programs with such an index must split it. One that 0.5.0 stored goes on as before, and `keelson check` notes it.

**Test:** `TableKeysTest.noWriterGetsKeysThatMixElements`, which failed without the fix.
