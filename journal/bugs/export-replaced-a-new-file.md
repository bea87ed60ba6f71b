# Export replaced a file that appeared while it ran

**Found by** an independent model tester, who compared `export` with `backup`.

**How it showed.** Of two exports to one name, the slower replaced the other's file in silence, without `--force`.

**Cause.** It looked for the file only at the start, and ended with an atomic move, which always replaces.

**Fix.** Without `--force` it ends with a move that refuses, as `backup` does. That looks and then renames, so two that end within microseconds of each other are not told apart.
A hard link would close that, but not every file system has those.

**Test.** `DataCommandsTest.aFileThatAppearsDuringAnExportStays`.

**Cost.** The export that comes second is thrown away.
