# An older tool's export was refused

**Found by** an independent model tester, before the release.

**How it showed.** The tool of 0.5.0 exported a restored database of 0.6.0, in which a session's file had been opened again. `import` refused the file, since the root `keelson.seals` is reserved.

**Cause.** Only the new export left that root out.

**Fix.** The import leaves it out too, if its object is Keelson's. An application's root of that name is still refused, so that it is not dropped unseen.

**Cost.** The few objects behind that root are stored as plain bytes.

**Test.** `TransferTest.theRootOfSealsThatAnOlderToolExported...`.
