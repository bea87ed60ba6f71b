# A sheet's value locked an object with a `float`

An independent model tester copied a cell with 2.7f into another row. The query had written it as 2.700000047683716, and the spreadsheet saved 15 digits. A `float` cannot hold that, so programs could no longer change or delete the object.

**Cause.** A `float` is stored as a double, and `update` stored any decimal.

**Fix.** The query writes such a value as 2.7. If a row's value has a widened float's tail, and no row has a value beyond a float, `update` refuses a fraction that a float cannot hold (`FieldSamples`).

**Still open.** If all rows hold values such as 8.5, nothing says whether the field is a float. Refusing would bar 12345.678 from most columns of doubles, so the value is stored, and the dry run names it. That belongs to the known issue of values that a class refuses, whose cure is a schema.

**Cost.** A column of doubles that all came from floats takes only what fits one.

**Test.** `SheetCellsTest`, with 2.7 and 3.33333333333333 in `area`.
