# A tool with a set reordered another's list

**Found by** an independent model tester. The first case came with this round's rule that an instance which was read is put as a copy. The second was the tester's lead.

**How it showed.** One tool has a `List`, another a `SortedSet`. The second put back the instance that it had read, and the list was stored sorted. Elements without a key that it rebuilt lost the order and the duplicates of their lists.

**Cause.** A read that only sorted counted as exact. And `Digits` carried only scalars into rebuilt elements.

**Fix.** Sorting counts among what a write would not give back. The order and duplicates of a set or sorted map are a reading like a number's digits, under the same rules.

**Tests.** `StoredOrderTest`.

**Cost.** An object that is stored out of the tool's order keeps its bytes in the heap. Rebuilding several elements without a key is refused if their sets read alike and are stored differently.
