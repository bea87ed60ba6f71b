# A checker forgot an edit in doubt

**Found by** the simulation: seed 809376 at `0f8fce2a`, the only one of 10,000 new seeds that failed.

**How it showed.** "The session opens with 8 edits, and 7 have returned."

**Cause.** The checker was wrong. An alternative's eighth edit threw `InDoubtException`, its repeat was refused as unavailable, and the program crashed. The manual says that an edit in doubt may show until the next change.
`LastingWork` took the refused repeat for that change. A replay that printed each outcome showed the sequence.

**Fix.** A refusal leaves the doubt as it was. It still allows nothing by itself: an edit that was only refused must never show.
