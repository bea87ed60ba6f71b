# A node on a new disk hid the areas

**Found by** an independent model tester, first by chance during an `add-node`.

**How it showed.** A workstation that connected to a node in its first moments on an empty folder believed for its whole session that there were no areas.
It put a shared table's members outside the table's area, lost a save's labels, and took a backup without areas or grants.

**Cause.** A node offers clients nothing past the cluster version, and takes that for the oldest until it has caught up. The greeting fixed the protocol, and the session opened later.
`Welcome.scope` was `droppable`, so the codec left it out. The guard against old clients asked for the client's release, not for the connection's protocol. A session that was open across `upgrade finish` had the same fault.

**Fix.** Two rules, both in `ClientReleases`.

1. A gateway serves no connection that is on an older protocol than both its client and the ledger speak. It checks at each call, at the welcome, and when the version rises. The client connects again.
2. A client that cannot be told a fact is turned away. One of 0.6.0 is outdated once there is an area, a second site or a take-over, and such a site node once a key is revoked.

The fields that carry those facts are not `droppable`, so a path that misses both rules ends the connection. These stay droppable:

| field | why the default is safe |
|---|---|
| `RevokedNames.isComplete` | False makes a rehearsal go on doubting |
| `Commit.edits` | It is dropped only at a cluster version that stores no labels |
| `Principal.key` and the other fields between nodes | Nodes agree by their builds, and a key is revoked only once all run 0.7.0 |
| `NodeStatus.mirrors`, `Popular.gapMillis`, loads and delays | Shown, or hints |
| Those of 0.6.0 | No older protocol is spoken |

`keelson check` reports members and index nodes outside their table's area, and `area copy` mends them (`AreaPlacementTest`).

**Not chosen.** Holding the greeting back until the node has caught up would keep `status` from a node without a quorum, and would not help at `upgrade finish`.

**Cost.** At `upgrade finish` every new client connects again once. Clients of 0.6.0 stop working when the first area or mirror is added. A node that still runs 0.7.0 keeps the bug.

**Tests.** Four in `UpgradeGuardsTest`, from `aConnectionOnAnOlderProtocolThanBothSidesSpeakIsNotServed` on, and `ClientConnectionsTest.aLinkIsBehindOnlyAClusterThatIsNewerThanItsGreeting`.
`AreaGuardsTest` expected that a client of 0.6.0 may still write outside the areas. It expects the stricter refusal of both writes.
