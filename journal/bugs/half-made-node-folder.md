# A half-made node's folder stopped every later `add-node`

**Found by** an independent model tester, who ended `add-node` while it made the certificate.

**How it showed.** Each later `add-node` and `replace-node` failed with "node-4 already exists".

**Cause.** The folder was made first and its settings last. A folder without settings is no node, so the same number was chosen again.

**Fix.** The folder is filled under another name and then renamed. That covers torn settings too, which reusing the folder would not have.

**Test.** `SetupTest.aNodesFolderThatWasLeftHalfMadeCanBeMadeAgain`. `theNameOfEveryNewFileIsSynced` now maps the folder's first name to its last.

**Cost.** An interrupted command leaves a private folder `partial-node.*`, which nothing reads.
