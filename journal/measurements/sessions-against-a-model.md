# Sessions against a plain model

**The problem.** Earlier tests of sessions each had one feature, and missed the bugs where roots, displays, tables and merges meet.

**The test.** `SessionModelTest` runs a session in memory, in a file and as an alternative beside a colleague, and keeps a map of what should be there. Its steps are edits, displays, discards, redos, each kind of resolution, saves, undo and reopening.
Its roots share a bucket with `keelson.alternatives`, its box query passes 4,200 entries, and some displays show more than a session remembers.
The model demands each clash that it can derive by value, and allows others only on items that a colleague has touched or that the session may have forgotten. A second test has four threads edit and save one session while a fifth displays it.
`-Dkeelson.seeds=N` runs more seeds.

**On the code of 0.5.0** all 14 runs fail. Ten stop at a clash or a refusal over a whole bucket of roots, before the merge that would lose one. Two find a missed change in the box, and two a display with members of later edits.
Further runs, and the threads, also add to sums and read them, half of which are spread. It has no restore, and creates no objects. `RestoredAlternativesTest` and `RedoModelTest` cover those.

**What else it found.** One of the fixes left a merge without a base, when the edit had replaced the present version. Its other failures were the model's: removing an absent key is no change, and a save that writes nothing shows nothing.

**More seeds.** Of 420 runs one failed (an alternative, seed 63), by the model's fault: it did not count what an earlier edit had read as a source of a merge's base. With that added, seeds 63 to 102 pass in each home.
