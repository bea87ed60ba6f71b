# A take-over after a long outage lost the history

**Fixed.** Found by an independent model tester, on real processes.

**How it showed.** The link was down for longer than the leader keeps its log. The mirrors then copied the objects, and the main site was lost while they fetched the history. After the take-over the baselines of the outage could not be read, and all history up to its end was gone, also that from before it.

**Cause.** A mirror called a shard *whole* once it had the objects. On that word the other mirrors [gave up the state from before the outage](../decisions/catching-up-in-two-groups.md), and a take-over went ahead. No node had the outage's old versions, and the one horizon had to rise past the hole.
The first copy of a new site had the same fault: `add-mirror` ended, and `mirror_ready` was 1, before any history had come.

## The options

Only the first was built. The others were judged by reading.

| option | why, or why not |
|---|---|
| **A shard is whole only with its history, its baselines and the commit log** | Chosen. The order of copying, the cut, `awaitSecondSite`, a switch-over and a take-over all ask that one question, so none of them gained a case |
| Keep the old meaning, and let the operator choose between the outage's commits and the history | It takes two kinds of wholeness in every report, and a switch whose wrong setting erases history, in the worst hour of the operator's year |
| Fetch the outage's versions before taking the snapshot, and then copy from the node's own disk | Every mirror would stay whole, even with one down. But a history file rests on a *later* state, a replica cannot copy from one, and the outage may be longer than the history. It is the way to remove the last limit below |
| Let the horizon span a hole | It saves the earlier history, but not the outage's baselines, and every reader of the history would have to know of holes |

## The fix

`ShardHistory.Mending` notes that a copy or a gap has passed something over. The note goes once `Backfill` has nothing more to fetch, by the rule that ends a move, and a checkpoint has stored that. So what no peer has is excused, as is history that has had no room for 15 s. A baseline that a peer has is never excused.

The command's warning is deleted. It now counts the commits that a node which it leaves out has heard of, and so says how many will be lost.

**The price.** Until the first mirror has the history, a take-over goes back to before the outage. In the drill below that lasted 51 to 63 s after the link returned, where the objects alone took 9 to 12 s. The mirror that is left out halts, and `salvage` of its folder has the outage's objects if they had all come.

## Wrong guesses

- *The disk shows what is lacking, so nothing need be stored.* It does not show why. After a power cut at both sites, a mirror that once had no room for old history would look like one that was still fetching, and no take-over would be possible. Without the stored note, a restart makes the bug come back.
- *The first group is always the same node.* After a second outage that node may be the only whole one. A group that is still copying now goes first. That fault was there before, for objects.
- *A baseline that nobody has is excused at once.* Only if every peer says so, and a mirror that is down says nothing. One lost baseline then kept the site at its old cut for ever. A mirror now asks only the main site, and neighbours that are whole.
- The tests of those two rules passed when both were broken together, and the second passed without its rule until a mirror was down. Each now fails by itself.
- A full mirror judged by its own last report, up to 200 ms old, whether it had room to copy. The test of that had passed by its timing.
- The drill first drove the machine's load past 500, and a commit ended in doubt, twice. We blamed other work. The proxy polled every 5 ms for each dropped connection, and a long outage makes over a thousand.

## On real processes

`keelson torture --faults long-outage --seed N`: three nodes and three mirrors, 80 ms apart, under 12 workstations' transfers. The link is cut for 12,000 rewrites of 4 kB and four baselines, and returns at 4 MB/s. All processes shared four cores of a busy machine, so the times only show the order.
After the take-over the drill reads every baseline whole, 100 past commits and the whole commit log.

| the main site is destroyed while | seed | goes on from | history begins at | baselines read |
|---|---|---|---|---|
| the first mirror copies objects | 0 | before the outage | 0 | 1 of 1 |
| it fetches history | 1 | before the outage | 0 | 1 of 1 |
| the same, and all mirrors restart | 6 | before the outage | 0 | 1 of 1 |
| the others copy objects | 2 | the present | 0 | 5 of 5 |
| the same, and all mirrors restart | 7 | the present | 0 | 5 of 5 |
| the others fetch history | 3 | the present | 0 | 5 of 5 |
| all have caught up | 4 | the present | 0 | 5 of 5 |
| it fetches history, **with the old rule** | 1 | the present, 62,599 | **62,266** | the outage's first fails |

In the run of seed 4, one update of the ordinary workload timed out as overloaded, on the cluster without mirrors that comes first. The machine's load was then about 200.

In the simulation, 10 cases of `LongOutageTest` fail with the old rule, and 300 random runs with two sites passed with the new one. Those runs seldom lose the main site during a catch-up.

## What is left

- With a mirror down, or with over three that are not in three zones, no take-over is possible during the copy, and that now includes the history. It refuses, where it used to go on and erase. Both have a test that is expected to fail.
- A first mirror without room for the history [lost it all the same](the-first-mirror-had-the-least-room.md), which is fixed.
