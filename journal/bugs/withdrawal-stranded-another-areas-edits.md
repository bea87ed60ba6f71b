# Withdrawing one area stranded the edits of another

**Found by** an independent model tester.

**How it showed.** A group lost its right to one ship, and could no longer save, or even open, a file with edits of another. A group that could only read opened no file.

**Cause.** Seals and receipts came from the first writable area in the alphabet. A shard that the group could not see was taken for lost.

**Fix.** A group's seal lies in an area that its edit changes, and the receipt beside a seal. Ids in an area that it may not write are left alone, and the save names the edit to discard.
A seal can still be elsewhere: in a file of 0.7.0, for an edit that changes nothing, or offline with no ids of that area. The save replaces it, and the edit clashes as unverified.
Replacing it silently would let two copies of a file each add to a sum. A save that was in doubt at the withdrawal is looked up in its receipt or seals, without a write.

**Cost.** A group's first opening of a file takes a round trip for each area that it may write, up to 16.

**Tests.** `GroupSessionsTest`.
