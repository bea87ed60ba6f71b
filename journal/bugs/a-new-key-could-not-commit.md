# A program with a new key could not commit

**Found by** an independent model tester.

**How it showed.** New credentials were copied over a running program's, and the old key was revoked. It read with the new key, but every commit said "have been revoked", so edits in memory could not be saved.

**Cause.** The sequencer checks the key with which a client registered, since a gateway may be behind. Its denial was final, and the client never registered again.

**Fix.** It answers as for a client that it has forgotten, for locks too. The client registers again, which works only with a key that is not revoked. Clients of 0.7.0 do that as well.

**Cost.** Locks that the program held under the old key are lost.

**Test.** `AreasTest.runningProgramCommitsWithTheKeyThatReplacedItsRevokedOne`, which failed without the fix.
