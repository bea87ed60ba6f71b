# Relaying the feed

Who takes part has [since changed](what-grew-with-the-cluster.md#late-learners-stay-relayed).

## The problem

Every node follows the whole log, and the leader sent every copy. On 24 servers it was the busiest node, and sent 23 copies, about 60 MB/s
([separate-machines.md](../measurements/separate-machines.md)). That cost grows with the cluster.

## The choice

Since `acf95b3b` the learners fall into 16 groups by their ids. When several of a group are due the same message, the leader sends it to one, which passes it on.
No other scheme was built.

| question | rule | why |
|---|---|---|
| When? | Only with more than 16 learners, so from 22 nodes up | A smaller cluster would pay for the hop and save nothing |
| Who takes part? | Learners that are keeping up: not rejoining, not slow, and heard in the last 150 ms | Commits wait for voters, and a dead or slow relay would hold its group back |
| Which one relays? | The same one, while it can | After a change, later messages could overtake earlier ones |
| A lost message? | Each learner still answers the leader, which catches it up directly | Relays need no state or recovery of their own |

## What is known

**The relay has never been measured.** It has only scripted tests. `RelayTest` counts 16 copies for learners with both 40 and 300 nodes, and covers a dead relay and a lost message.
`SlowMachinesTest` slows a relay among 40 simulated nodes.

Every node's acknowledgements and quorum reads still reach the leader, so that part of its work still grows with the cluster.
