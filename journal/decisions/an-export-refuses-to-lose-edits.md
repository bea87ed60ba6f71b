# An export refuses to lose an alternative's edits

**This holds.**

**Problem.** An import gives new ids, which some stored edits cannot follow. 0.6.0 then left the edits out, printed a line and exited with 0. Or it dropped the check of a query and had the edit clash as `Unverified`, after which a colleague's change went unnoticed. A script that moves a database sees neither. Two tests that were expected to fail showed both.

| option | result |
|---|---|
| Carry every edit | Not possible for a root that 0.5.0 read, whose name was never stored. A query that stopped within a set would rest on the whole set, which has no bound |
| Keep the warning | The loss is found after the source is gone |
| **Refuse, unless `--without-alternative NAME` is given** | Chosen. It names every such alternative and an edit of each, and writes no file |

An edit whose query already clashes is still carried, as `Unverified`. Its range is checked again after the import, so nothing is lost.

**Wrong guess.** A root that 0.5.0 had set looked portable while the history had the value that it replaced. The old test of that failed under the new rule, because such an edit also read its whole bucket of roots, and that check was dropped. So the export's lookup in the history went too.

**Cost.** An alternative of 0.5.0 that touched a root must be saved first, or moved by a backup. The list of too wide ranges, and the objects of left-out alternatives in the file, are gone.

**Tests.** `AlternativesTransferTest.anExportRefuses...`, and `OutfitSamplesTest.anExportRefuses...` on the real alternative of 0.5.0.
