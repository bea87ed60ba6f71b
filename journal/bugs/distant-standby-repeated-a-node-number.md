# A distant standby repeated a node number

**Found by** a model. It was a known issue of 0.5.0.

**How it showed.** A standby that could not see the live cluster's folder, and the live cluster, each added a node 3. Nodes are revoked by number.

**Cause.** Folders agree on numbers through notes that they leave in one another.

**Fix.** A rehearsal that cannot leave its note in every earlier folder skips a random 10,000 to 1,000,000 numbers. Naming the database in each certificate was not built: it changes every handshake, and does nothing for those that exist.

**Cost and limits.** Long node numbers in such a standby. Two such standbys may still meet, about once in a million for each pair of nodes. The numbers that `init` takes from a mere copy of the live folder are still unknown to that folder; a restore refuses a backup that repeats them.

**Test.** `RestoreTest.aStandbyThatCannotSeeTheLiveFolderGivesOutOtherNumbers`.
