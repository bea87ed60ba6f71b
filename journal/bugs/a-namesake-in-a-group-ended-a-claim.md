# A group's member ended the claims of an engineer with the same name

**Found by** an independent model tester.

**How it showed.** The yard's `bob` listed the claims of the firm's `bob` on another ship, and ended one by giving his own the same name. He could also write what the other had claimed.

**Cause.** A claim belonged to a name alone.

**Fix.** It belongs to a name within a group (`Owner`). The sequencer, which knows both, also hides the name of a namesake's claim.
Claims from 0.7.0 have no group. At `upgrade finish` each gets that of the registered clients with its holder's name, if they are all of one. Any other stays with the name outside all groups, and an admin can break it.

**Not chosen.** Refusing the name in `credentials issue` misses the firm's own authority, and copies of the folder.

**Cost.** A field in the data folder's format 9. Revoking a name still shuts out all who have it, so revoke a namesake by key.

**Test.** `AreaGuardsTest.namesakeNeitherSeesNorUsesNorEndsAnothersClaim`, which failed without the fix.
