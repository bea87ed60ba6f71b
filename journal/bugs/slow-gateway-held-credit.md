# One gateway's slow upload held up large commits everywhere

**Found by** an independent model tester. The fix of K16 caused it, and no release had it. No data was lost.

**How it showed.** One node's line fell to 300 KB/s while a client there saved 8 MB. For 28 s, saves of 200 KB at the sound nodes waited or were refused.

**Cause.** A replica grants credit only while little is on its way to it. It could not tell its own full link from one sender's slow one, and the rest of that upload kept the gate shut.

**Fix.** A gateway that has nothing on its way to the replica gets its turn although the gate is shut. Granting out of turn was considered, but two gateways could then starve a commit that needs the whole budget.

**Test.** `StuckCreditTest.anUploadThatTricklesFromOneGatewayKeepsNoCreditFromTheOthers`.

**Cost.** A replica whose own link is full has up to one commit from each gateway on it. Beside a slow upload, each other gateway sends its large commits one at a time.
