# The bridge refused some of its 1,000 transactions

**Found by** an independent model tester.

**How it showed.** With 1,000 threads whose reads took a second, one read in six was refused as overloaded, and a few as too many.

**Cause.** The library starts 64 bodies at a time, and frees a place only after a second. The bridge also counted threads that had already answered.

**Fix.** A body whose program has been silent for 100 ms leaves its place. The bridge counts open calls, and gives each back before its answer.

**Cost.** A slow program's updates now overlap more, and may conflict more with one another. Java's own long bodies still start at 64 a second.

**Test.** `test_transactions.py`: `test_a_thousand_transactions_can_be_open_at_once`.
