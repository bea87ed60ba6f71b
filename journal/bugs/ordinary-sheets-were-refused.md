# Ordinary sheets were refused, or for a false reason

An independent model tester, working with LibreOffice, found three.

| what showed | cause | fix |
|---|---|---|
| A sorted sheet "does not begin with the heading" | The second heading is a number, so the spreadsheet sorts the headings with the data | The headings may be in any row, and a title may stand above them |
| An imported `40` could not become `40.5` | The row's own value was the only model | Another row's fraction shows that the field holds fractions |
| After a restore every row "has changed" | The history lacks the query's commit, and every restored version is later | The refusal says so, and names a restore as one cause |

The third still refuses the sheet. Nothing in a restored database says what the rows held at the original's commit.

It costs nothing. `SheetCellsTest` has the first two, and only the tester's program shows the third's wording.
