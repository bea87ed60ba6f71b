# What still grew with the cluster

**This holds.** It completes [the roster of gateways](a-roster-of-gateways.md).

## Problem

The roster had run only in the simulation, which charges nothing for a step's CPU. So [its rig](../measurements/gateway-rig.diff) was made to time each agent's steps and count each node's messages on 240 nodes. Then 26 to 28 real processes ran on four cores, and [238 machines](../measurements/the-full-size-again.md).

## Changes

Each figure is from one run. A dash means that only a test shows the change.

| what grew | before | change | after |
|---|---|---|---|
| The search for replicas to move looked at every node for every shard, three times. All commits wait for it, on the leader's main thread | 75 to 149 ms every 3.6 s, and 255 ms at the start of a term | Nodes are tested only once one is needed | 12 to 17 ms, and 82 |
| | | A shard is passed over unless it is unsafe, crowded or short of room | Not timed again |
| Members and relays were both the lowest numbers, so each gateway also relayed the feed, or got it a hop late | 5,900 of a gateway's 9,600 messages a second | Members get the feed from the leader | None. The leader sends 7 to 24 more copies |
| Learners acknowledged every 25 ms | 6,300 a second at a light load, 10,800 at the peak | Every 70 ms if relayed | 3,200 at the light load |
| A commit on a busy page was previewed to all nodes, which also used up the gateways' share of 8 MB/s | 240 messages | Only to the roster and the leader | 11 |
| The leader and the gateways compared their delays with idle nodes | 4 verdicts of slowness among 8 equally late nodes | They compare with each other, and the rest with the rest. Every node is told the roster | 0 |
| Each change of the list of slow nodes went to all at once | | It waits 1 ms for each node | - |
| Loads, backups and restores were referred to seven gateways too | | Their connections decline referrals | 238 nodes began their load at 1.6 GB/s |
| A dialer gave up after 3 s, while a starting node owes four handshakes to each other | Four of 238 nodes took 90 s to join after a restart | 250 ms for each node, from 3 to 10 s | Starting 28 nodes on four cores: 197 dials given up and 46 s, against 738 and 56 s |

**Why leadership moved.** An election starts after 300 ms of silence, and the first search of a term took 255 ms on a core that was otherwise free. That is a second likely cause for the old trial, beside [the leader's verdict on itself](../measurements/slow-gateways-and-large-clusters.md#why-leadership-moved). Neither is proven.
I had guessed that such pauses also make a leader hand over. They do not: that takes a pause in four of five tenths of a second.

## Late learners stay relayed

With all but the last of those changes, the real cluster still changed its leader seven times during the load, and named 218 of 238 nodes slow.
A learner was fed directly once it was slow, unheard for 150 ms, or a window behind. When the leader's link filled, all were, so 27 copies of the feed became over 200, and heartbeats queued behind them. The rarer acknowledgements above had made that likelier. This cause is from reading the code against the trial's figures.

Now a group has one cursor and one window, which its quickest member moves.

- A member leaves only if it rejects a message or is two windows behind.
- A silent member gets heartbeats directly, which ask for nothing new. If it answers and its relay does not, another member relays.
- If nothing has reached it between two of those, the next makes it reject, and the leader catches it up.
- While over a tenth of the nodes are named slow, and over eight, no more are for their network, disk or feed.

`RelayTest` holds the number of copies while all learners are late. The trial's measured slots had this change, but **no load of 1.5 TB has run with it.**

## Real processes

`drift` with 70 workstations, and all nodes on four busy cores that they filled. So the times say nothing.

| nodes | killed for 10 s | elections without a fault | worst wait | checks |
|---|---|---|---|---|
| 26, before these changes, `peak-a` with the plan at its full rate | | 2 | The plan starved | Passed |
| 28 | A node that did not vote | 0 | 1.4 s | Passed |
| 26 with TLS | The leader | 0 | 1.4 s | Passed |

## What is left

- Every node applies the whole feed, and greets and pings every other. On 238 machines that was 1,600 packets a second and 0.27 cores each, or 60 of the 73 server cores. Sending storage nodes the feed every few milliseconds would delay each miss at a fresh snapshot, and was not tried.
- A relay sends a sixteenth of the cluster a copy.
- The leader still gets 20 reports and answers a second from each node, beside its acknowledgements.
