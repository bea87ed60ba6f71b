# A node stalled while its note of the voters could not be written

**Found by** an independent model tester, as a lead.

**How it showed.** A write that failed was only logged. But one that hung, as on a lost network volume, stopped the node's main thread with it.

**Cause.** The note was written and synced on that thread.

**Fix.** It is written on a thread of its own. The node waits half a second for it, so on a sound volume it is durable first, as before. After that it warns and goes on, as it does when the write fails.

**Test.** `VoterNoteFileTest`, with a pipe in the file's place. **Cost.** None.
