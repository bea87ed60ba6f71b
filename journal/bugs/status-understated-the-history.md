# `status` understated the history after a drop for room

**Found by** an independent model tester.

**How it showed.** The history reached back 84 s, and `status` said 4 s. An operator might have restored a backup where `undo` would do.

**Cause.** A node's report gave the age of the horizon that it wished for its share or its days. For lack of room, and for a loss, the leader took the age to be zero.

**Fix.** A report gives the age of the last commit that it names, for whatever reason. A commit is at least as old as any later one, so the leader takes the greatest age among the reports that name that commit or a later one. No layout changes, and a leader of 0.7.0 still reads a true lower bound.

**Cost.** None. It holds after `upgrade finish`, since a node of 0.7.0 dates only its wish.

**Test.** `HistoryShortOfRoomTest.theStatusSaysHowFarWhatIsLeftReaches`, with three small disks and with two.
