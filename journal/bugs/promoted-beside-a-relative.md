# A restore was promoted beside a live relative

**Found by** an independent model tester: the first way on real processes, and the others by reading. Tests with real nodes then showed all three.

| what | cause | fix |
|---|---|---|
| A backup of a rehearsal was promoted while the live database served, and both took commits | A backup named only the database that it was taken of, so `promote` looked for the rehearsal | A backup, salvaged ones too, holds its database's source. A restore's source names the whole line, and `promote` looks for each |
| Two restores of one backup were both promoted | Only the original's identity counted, and only at its own addresses | A live database with an original in common counts. `init --authority-from` notes the new cluster's addresses in the earlier folder, and `promote` asks those too |
| `promote` at the wrong addresses said that the database "now serves workstations", if the live one there had once been restored | It looked like a second run | It fails if the credentials lie in the folder of a cluster that is neither that database nor one of its originals. Otherwise it says that the database was promoted earlier |

Refusing beside any live database at those addresses would be simpler. But an unrelated one, such as one made with `--empty`, would then hold up a recovery.

**Not closed.** A backup that 0.3.0 took of a rehearsal does not name the live database. A promoted restore at addresses that neither the backup nor the given folder has is not asked.
With credentials from elsewhere, a wrong aim and a second run are the same command to the same database, and only the message tells.

**Tests.** In `RestoreTest`: `aRehearsalsBackupIsNotPromotedWhileTheLiveDatabaseAnswers`, `whatIsSalvagedOfARehearsalIsNotPromotedWhileTheLiveDatabaseAnswers`, `aRestoreIsNotPromotedWhileAnotherServesAtTheOriginalsAddress`,
`theFolderLeadsToARestoreThatWasPromotedElsewhere` and `promotingALiveRestoreInPlaceOfItsRehearsalFails`.

**Cost.** Format 3 of a backup has one more field. An unrelated live database without a majority, at one of those addresses, must be stopped or mended first, and `promote` waits 5 s for it.
