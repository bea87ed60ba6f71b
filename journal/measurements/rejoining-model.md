# A model of rejoining

## Problem

A restarted replica of the sequencer may have an empty disk or an old copy, and cannot tell. The rule
that makes this safe had been argued, but not checked together with a restart of the whole group.
Its wrong runs need a dozen steps in one order, which random faults seldom produce.

## The rule

- A vote is given only for a term above the voter's durable term, and to a log at least as recent.
- Every start is *rejoining*. That run counts once it holds an entry that was appended after its
  start and committed without it.
- A candidate with a disk also wins if every voter grants, rejoining or not. That re-forms the
  group. The winner counts at once. The runs that voted count toward commits in that term, and
  otherwise only once they hold its committed opening entry.
- At most a minority have lost data and not yet rejoined.

## The model

`simulation/.../model` visits every state within bounds and checks three things: a term has one
leader, a later leader holds every earlier commit, and a deposed leader passes no quorum read once a
later term has committed.

Requests for votes and every prefix of a leader's log stay in flight for ever, to any run of any
replica. The model allows more than the code does: any entry appended after a restart serves as its
marker, and a leader never discards what an earlier run acknowledged. So that discarding is not
needed for safety within these bounds. States are kept as 64-bit fingerprints, equal for states that
differ only in the replicas' names.

The first version put old copies of disks aside in a step of its own. That is not needed, since an
empty disk that receives old messages becomes any old copy. Dropping the step, along with votes that
nobody can hear and the choice of when to commit, took the search with 3 replicas, 2 campaigns,
1 entry and 1 restart from 3,497,263 states to 190,047.

    ./keelson simulate model --replicas 5 --campaigns 2 --entries 1 --restarts 2

| replicas | campaigns | entries | restarts | states | time | in the tests |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 | 2 | 1,091,094 | 4 s | yes |
| 3 | 1 | 2 | 3 | 538,373 | 2 s | yes |
| 5 | 1 | 1 | 2 | 452,110 | 2 s | yes |
| 5 | 2 | 0 | 1 | 122,658 | 1 s | yes |
| 3 | 2 | 2 | 3 | 24,529,662 | 99 s | |
| 3 | 3 | 1 | 2 | 43,121,283 | 164 s | |
| 5 | 1 | 2 | 3 | 55,636,739 | 411 s | |
| 5 | 2 | 1 | 2 | 65,503,778 | 465 s | |

All are safe. Times are for one core of a busy machine. A restart is of one replica or of all, with
any tolerable set of them empty. Campaigns and entries come on top of the founding term and the
entries that open terms.

## Two holes in the rule as first written

Both are closed by 3b8565f, and the table above is for the rule with both changes.

**A vote named only its term.** A candidate asks for term 2, loses its disk, gets an old prefix of
the log, and asks for term 2 again. The votes meant for its earlier run arrive, it re-forms the
group, and a commit is gone. Three replicas and one restart are enough. Each campaign now has a
random ballot that its votes repeat. The code's random jump in the term on re-forming had made this
unlikely, not impossible.

**Re-forming took votes given at any time.** With five replicas, one stays a candidate while the
others lose their disks one after another, each voting while empty and rejoining under the old
leader. No more than a minority is ever damaged, yet all five votes arrive. Votes that re-form must
now come from the runs that granted the trial, which were thus alive together. This run has 23 steps
and six restarts. It came from reasoning about the first hole; a search at those bounds was given up
after 25 s. The test replays it in the model, with and without the change.

## Shortcuts that must fail

| `--shortcut` | replicas | what goes wrong |
|---|---|---|
| `no_gate` | 3, 5 | A wiped replica helps to elect a leader that lacks a commit |
| `caught_up` | 3, 5 | A wiped replica catches up with a deposed leader, which then passes a quorum read |
| `reformers_count_at_once` | 3 | An empty voter counts before it holds the log, and wins the next term without a commit |
| `rejoiner_wins_by_majority` | 5 | It has forgotten a vote in a higher term, and leads a lower one |
| `vote_names_only_term` | 3 | The first hole |
| `reform_across_restarts` | 5 | The second hole |

A wrong guess: catching up with the current leader was thought to need five replicas to fail. Three
are enough.

## Not in the model

Snapshots, vouching, shard replicas and liveness. The
[simulation](simulation.md) covers those, on the real code. Changes of the voters [were added later](../bugs/old-voters-reform.md).
