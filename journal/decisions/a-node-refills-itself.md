# A node with a damaged log or index refills itself

**This holds.** It completes [the one policy for read errors](one-policy-for-read-errors.md).

## The problem

A damaged page or history file was fetched from a peer. A damaged index, log, checkpoint or image ended the node with exit code 78, and it stayed down until an operator moved its folder away.
So one bad sector left a cluster of three without a spare for as long as nobody looked.

## Options

None but the chosen one was built, so there are no numbers to compare.

| option | verdict |
|---|---|
| Copy only the damaged index's extent | Much less to copy. But its run must leave every snapshot of the store, and it does nothing for the log. A second recovery path, for the rarest case |
| Cut the log at the damage, and go on as an old disk | The restart rule (I9) would cover the votes. But the store and the history may be ahead of the cut log, which no start expects |
| Delete the files at once, if the peers look whole | Needs no room. But a peer may have damage that no scrub has met yet, and one bug can damage all three alike. The program would have destroyed what `salvage` needs |
| Exit with 1, and repair at the supervisor's next start | Less code, but a node without a supervisor stays down |
| **Do what the manual told the operator to do** | Chosen. An empty disk is what the simulation and the torture run test most |

## The rule

`RepairingNode` closes the node, and asks the others for their status. It moves the folder's files into `damaged/`, and starts again in the same process, if all of these hold:

- The cluster serves without it, and each of its shards has three copies.
- Every other voter, every node that shares a shard with it, and for a mirror every other mirror, is up, has caught up, lacks no history and knows of no damage.
- The cluster has it at its own address, and no process answers there. So a damaged copy of a folder does not become a second node.
- The disk has room for the data twice.
- No earlier `damaged/` is left, so a failing disk cannot keep it in a loop.

It waits a minute for the first three, and otherwise exits with 78 and says which failed. **It never deletes `damaged/`,** which `salvage` can read. `status` is degraded, and names the node, until an operator takes that folder away.

The node's log is gone, and with it its votes. It is treated as any restarted node is: it counts only once it holds an entry that was committed without it (I9). Its note of the voters lies beside the settings, and stays.

A node that cannot read its checkpoint does not know its peers, so the data folder now has a small file, `peers`. The store moves first and the marker last, so after a crash between them the start finds damage again, and the move goes on.
An index that only the scrub finds damaged halts nothing. The node then stops in order and repairs itself as soon as the rule allows, and goes on until then.

## The first version lost data

It deleted `damaged/` once the node and its peers were whole, as the manual had told operators to. That assumed that a healthy cluster has all that one node had.
An independent model tester showed three cases on real nodes where it does not: an old main node after a take-over, a node left out by `vouch`, and a mirror of a main site that was rolled back. Each had the only copy of acknowledged commits, and deleted it within 15 s of its start.
Keeping the era in `peers` would have cured only the first. Proving that the cluster's history contains the folder's takes the log that is damaged. So the deletion was taken out, before any release.

The rest held in that test: 24 random damages under a checked load, with mirrors and kills during the move, beside 0.6.0, near the disk's limit, and on two nodes at once.

## Limits

- **A disk that is over about half full is not repaired,** and the operator moves the folder to another disk as before.
- One bad sector costs a copy of the whole node.
- After a power cut the others wait for the damaged voter, so it exits with 78. After `vouch`, its next start repairs it.
- A node that the cluster has left behind would halt if it could read its log (I10). With a damaged log it joins afresh, and only `damaged/` has its later commits.
- The simulation does not run this class, and the torture run damages no log or index.

## Tests

`DamagedFolderTest` runs real processes, with a log that stays unreadable and with a wrong index. It then takes a second node's disk, kills the third, and reads a baseline.
`RepairingNodeTest` has each refusal, the interrupted move, and the empty node beside a dead one, which must not make a quorum.
