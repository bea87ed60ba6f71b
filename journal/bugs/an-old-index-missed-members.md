# An index of 0.5.0 missed members

**Found by:** An independent model tester. On a table that 0.5.0 had created, `addIndex` did nothing. Queries missed members that lacked the field or had more digits, and a unique index took their twins.

**Cause:** An index without types stood for every declaration of its fields.

**Fix:** A query takes the index's entries only as candidates (`KeyQuery`, `BoxQuery`). It widens its bounds to the next float or double, and reads a member only if the entry's key may not be the one that it declares. So it is right beside 0.5.0 writers too.
Once those are shut out, `addIndex` builds the typed index and then drops the old one, so the constraint is never off. An index whose keys cannot differ is only given its types.

**What failed:** The seeded test found two mistakes in the first version. An entry without a second value was taken as it stood if the default lay outside the range. A box was widened by the type of each corner, instead of that of the corner which it is compared with.

**Limit:** Until it is converted, a unique index compares values as they are stored. A 0.5.0 writer cannot be made to do otherwise. `addIndex` logs a warning then.

**Cost:** Until then, a look-up of a float or double reads all 131 stripes. Speed was not measured.

**Tests:** `TableFormatTest.addIndexMendsAnOldIndexWhoseConstraintHoldsMeanwhile` and `anOldTableStaysOpenToOldClientsAndAnswersRightly`, and `IndexVariantsTest.aQueryFindsWhatItsOwnDeclarationReadsWhicheverIndexAnswers`.
