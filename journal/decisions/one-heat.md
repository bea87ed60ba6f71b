# One definition of heat

## The problem

Six servers offered 40,000 updates a second of `peak-b` made 4,752 reservations a second at the leader, where the deck plan changes 50 times. "Hot" had four definitions, and three
went by lost attempts. Delay alone loses attempts, so delay made heat, heat made queues at the leader, and those made delay. The plan got 42 of its 50 changes a second.

## What was chosen

An object is hot by its rate of change in the feed, which every gateway counts in the table that it already keeps for validation. A gateway names the rate beside the change or the conflict. The
client compares it with its own transactions' length, since an object that changes twice a second matters to a slow update and not to a quick one.

| option | why not |
|---|---|
| The sequencer sets heat and logs it | It adds work to the one thread that is full, and a command to a stored format. Gateways follow the same feed, so they agree without it |
| One threshold, with no rate | A client far away needs to reserve what a near one need not |

## By itself

It was first measured together with five changes to the CPU's work, on busier hosts than the release: 28,658 a second against 30,235, so no gain in throughput was shown. With one more change
to the ledger and to TCP, the plan kept 51 a second in a backlog. [carrying-the-peak.md](../measurements/carrying-the-peak.md) found the second source of those reservations: updates that had lost twice.

## Wrong guesses

- **Three changes in a period make an object hot.** Among a million objects some do that by chance, and an update reads hundreds. Three transactions in ten reserved, and the simulation's overload test failed.
  The first two changes are now left out of the rate.
- **A reader that loses under its reservation should hold the next one firmly.** Short readers lose that way whenever they are late, and the plan's changes then waited 2.3 s. Only long bodies do.

## The faults that went with it

| fault | cause | fix |
|---|---|---|
| A workstation that changes hot objects half the time moved 61 times a minute | One rule sent it to the leader, and another sent writers away | It leaves only after 64 other commits in a row |
| An update that had to reserve was told that its private objects conflicted | The refusal was a conflict on all that it wrote | `MustReserve` names what is being read |
| Beside readers of 1.4 s, writers waited over 5.6 s and some failed | No commit was deferred behind a reader of over a second, and its gateway gave up waiting | Any reader can be deferred past, and the leader tells the gateway how long a commit may wait |
| A writer that timed out cost a long reader 25 to 50 attempts | Resolving a deferred commit numbers it, ahead of the reader | That reader's next reservation is firm |
| A client stalled for 4.6 s on a silent node, after its own cut had healed | The cut counted as a slow answer, and lengthened its patience | It regains its usual patience |

`HeatTest` and `SettlingTest` have these.
