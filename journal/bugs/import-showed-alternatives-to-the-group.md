# An import showed alternatives to the group

**Found by** an independent model tester.

**How it showed.** After `import --area`, the group read the names, labels and values of the file's alternatives in the history.

**Cause.** Their lines were stored like all objects, and deleted once their edits were stored outside. Their directory stayed in the area, and could become the database's own.

**Fix.** The loader leaves both out. The last commit creates the directory outside, if the database has none.

**Cost.** None.

**Test.** `AreaPlacementTest.importStoresNothingOfAlternativesInTheArea`.
