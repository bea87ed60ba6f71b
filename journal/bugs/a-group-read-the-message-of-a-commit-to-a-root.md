# A group read the message of a commit that also changed a root

**Found by** an independent model tester.

**How it showed.** One save changed the shared ship, and set one of the firm's roots. The group saw the labels of both edits.

**Cause.** `RestrictedLink` took "may read all that it changed" for "changed only the group's areas", and all groups may read the roots' page.

**Fix.** Only objects in its areas count. It costs nothing.

**Test.** `AreaGuardsTest.messageOfACommitThatAlsoChangedARootIsHidden`, which failed without the fix.
