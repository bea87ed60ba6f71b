# A promotion passed over paused nodes

**Found by** an independent model tester.

**How it showed.** With `--unreached-are-gone` for a dead node, two paused nodes were taken as gone too. Both databases then took commits.

**Cause.** A node counted as running only after its handshake, but the kernel accepts connections for a paused process.

**Fix.** Whatever accepts the connection and stays silent until the timeout runs (`NodeCall`). Counting every accepted connection would have barred an original under another authority.

**Cost and limits.** A proxy that accepts and hangs in front of a dead node must be stopped too. The flag still names no nodes, so it covers one that is cut off between two runs.

**Test.** `PromotionTest.noWordPassesOverANodeThatAcceptsAConnectionAndHangs`.
