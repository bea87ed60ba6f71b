# A copied ship got duplicates of its catalogue's articles

**Found by** an independent model tester, who followed the manual with a ship that already used its catalogue.

**How it showed.** `area copy` gave the catalogue new ids. The ship still referred to the old ones, so its own copy with `--share` was refused, and with `--leave-references` got private articles.
The new test showed a second way. `--share` of a catalogue's root stopped only at that object, so articles that the ship named directly were duplicated even from the new catalogue.

**Cause.** Nothing recorded which article stood for which, once the copy had ended.

**Fix.** A copy with `--leave-references` records its `Counterparts` in the commit that names it: for each old page, the new one and the slots that were copied. A later `--share` of that copy turns references to the originals into ones to their counterparts.
An article whose counterpart was deleted, or that joined the old table later, stops the copy and is named. `--share` of an object in another area also shares all of that area.

| option | why not |
|---|---|
| Copy the catalogue and the ship in one run | Ships move on different days |
| Walk the old and the new catalogue side by side | A guess, once either has changed |
| Record pages without their slots | A ship's own part can lie on a page of the catalogue |
| Keep the record in the area | A group that writes there could redirect the firm's next copy |
| Record every copy | Without `--leave-references`, the command has seen that no root leads into the original |

**A fault of the first version,** found by its author on trying to break it. A catalogue that refers to one part of a ship takes that part's table along, with one member. That table then stood for the ship's, whose copy lost all its other members.
Only tables that were copied whole are recorded now, and a table that would be shared in part stops the copy.

**Cost.** One reserved root, `keelson.copied/ID`, and an object of about 7 to 20 bytes a page, outside all areas. It may be removed like any root. Backups keep it, and exports leave it out.

**What remains.** There is no record of a copy by 0.7.0's command, or of one whose record would pass 16 MiB, and records are not chained through a second copy of the catalogue.
The ship's copy is then refused as before while the old catalogue has a root, and duplicates with `--leave-references`. Copying the catalogue again gives a record.

**Tests.** `WorkInAreasTest`, from `copiedShipUsesTheCopyOfItsCatalogue` on.
