# Two overwrites counted the same bytes on a full disk

**Found by** the model that wrote [the weighing of commits](a-full-disk-asked-the-client.md). A scripted test then showed it.

**How it showed.** Two commits each emptied the same object with `overwrite`, and each wrote nearly as much elsewhere. A full disk took both, and so held more than before.

**Cause.** A commit is weighed against the values that it replaces. Validation keeps those from changing, except for a blind write.

**Fix.** `Savings` looks at blind writes last, and says which of them it had to count. The sequencer validates those as if they had been read when they were weighed.
If one has changed, the gateway stages and weighs the commit again, so its client sees no conflict that it would not have seen before.

**Tests.** `FullDiskGuardsTest.twoOverwritesDoNotBothCountTheBytesOfOneObject`, and three beside it for the commits that must still pass.

**Cost.** On a full disk, an overwrite that loses such a race takes two more rounds of staging and one more decision.
