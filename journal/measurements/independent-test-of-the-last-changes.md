# An independent test of the last changes to 0.7.0

A model tester that wrote none of the code read the editing sessions, the daily tools, the undo in parts, the queries and the dropping of lost baselines at `7059e660`. It then read the changes to the product as they landed, up to `57da5ab2c`.
It ran real processes on eight cores of a busy machine, so no time below is a measurement. Its programs are not in the repository.

It found two ways to lose data and one to store wrong values. All three are fixed. Each came from reading the code where two features meet, and the random programs found nothing.

## Finds

| | find | kind | seen fixed |
|---|---|---|---|
| 1 | `revert` took all but the last part of an author's own large undo for ordinary commits. It deleted 54 of the 70 objects that the undo had brought back, and left their set's entries | Lost data | At `2167ad8e9` |
| 2 | A sheet was written at a commit that a take-over then lost. `update` took that for expired history, and stored cells that nobody had touched | Wrong values | At `2167ad8e9` |
| 3 | Across a take-over, `log --until` printed later commits, and `log -n` left out earlier ones | Wrong answer | At `2167ad8e9` |
| 4 | A main site whose disks were all rolled back served old data. Its mirrors knew and halted, but `status` said only "Connection refused", and their advice was to empty their folders | A false argument, and harmful advice | At `afe83af2a`, `status` says it and a take-over has all commits. The site still serves |
| 5 | The new [self-repair](../decisions/a-node-refills-itself.md) deleted the only copy of acknowledged commits: on an old node after a take-over, on a node that `vouch` had left out, and on a mirror of a rolled-back site | Lost data, new | All three at `85e3adf24` |
| 6 | `update` stored an edited `2.23457E+11` as 223457000000. A repeated `--key` kept only its last value | Wrong value | Refused at `4cdbf70e4` |
| 7 | `revert` can combine fields that the record's constructor refuses, so that nobody can read the object until `undo` | Unreadable object | **No.** A known issue |
| 8 | After a take-over, the clash of a plain `put` of a lost value blames an innocent commit | Misleading | **No.** A known issue |
| 9 | Just after a rolled-back main site's election, `awaitSecondSite` returned for a new commit, which the take-over then lost. By reading, the mirrors' old progress counts until they see the contradiction. Seen in one run of four | Outside the failure model | **No** |
| 10 | A mirror that had restarted followed a rolled-back main site without a word. Its 20 later commits were newer than its checkpoint, so it no longer knew that they had been committed. Seen once, and not followed up | Outside the failure model | **No** |

## What held

| program | oracle | cases | commit |
|---|---|---|---|
| Edits whose writes depend on queries, indexes, sets, sums and roots, in all three kinds of session, with recent edits, redos, discards and reopening | The same bodies, run once on a twin | 3,781 sessions, 1,637 redos | `7059e660` |
| Plain puts of any value that a session ever gave, also of saved and discarded edits | No colleague's token is lost. With the check in `OwnSaves` taken out, 2 of 562 sessions failed | 2,099 sessions | `4cdbf70e4` |
| Reverts of random scripts beside a colleague, each then undone and repeated | A twin on which only the colleague worked | 392 reverts | `7059e660`, `ceed523e4` |
| Python's `put(ref, old, new)` by two classes, and its queries | Plain dictionaries | 3,060 puts, of which 5 were refused needlessly. 306 queries | `2167ad8e9`, `5642cd783` |
| An earlier tester's cold queries from 30 ms away, while the leader and the site node were killed | A plain list | 1,084 rounds | `7059e660`, `2167ad8e9` |
| Box searches at all scales, in one to three dimensions and five kinds of view | A plain list | 7,254 | `5642cd783` |
| Sheets written while three threads commit | The sum, and no changed cell | 10 | `ceed523e4` |

The next three ran under writers, readers, sessions and baselines. Every read was compared with the acknowledged commits, and so were samples of the history and the baselines.

| faults | result | commit |
|---|---|---|
| Nine take-overs, eight of them during or after the copy that follows a long outage. They met restarted, full and absent mirrors, a switch-over, and an upgrade from 0.6.0 | No wrong answer, and no hole in the history. In the ninth the main site's disks were full, so history went, as the manual says | `2167ad8e9`, `57da5ab2c` |
| Ten rounds on five nodes in which one lags, one crashes and one loses its disk, five of them during a move | All history was kept. Whether any round needed [the piecing by versions](../bugs/a-leaver-had-the-only-copy.md) is not known | `5642cd783` |
| 29 rounds that delete, cut or spoil one kind of a node's files, some with mirrors or a kill during the repair | Each node came back by itself | `afe83af2a`, `ceed523e4`, `85e3adf24` |

Before the fix of find 5, the self-repair also worked on a running node, and beside 0.6.0 with a way back. It refused without room, and with two damaged nodes. It kept no old file open or mapped.
The undo of a large alternative's save or drop is refused and changes nothing. Torture seed 99001 on five nodes had no violation at `57da5ab2c`, but its minute drew only four faults.

**`peak-a`** ran once at `4cdbf70e4`, on five nodes with TLS and 100 workstations, while the leader was killed. It committed 1,294 of 1,300 transactions a second, and the worst wait was 573 ms. All checks passed, with an audit of 134,729 writes. It missed its limits: the p99 was 29 ms to read and 52 to update, with the fault included and all on eight shared cores.

**Wrong guesses.** That a redo would miss a member's removal from a table; that a clash would not survive the drop of an alternative and its undo; and that a restart would keep a mirror from being whole.

## The cases outside the failure model

"Before" counts the [first](../bugs/verdicts-on-the-failure-model.md) and the [second](../decisions/what-no-node-can-know.md#an-independent-check) independent check.

| case | before | verdict |
|---|---|---|
| Two databases take commits | Both | Sound |
| Two sites take commits, cut off from each other | Neither | Sound, by the same argument: the old site commits without its mirrors, and a take-over needs no answer from it |
| The same for drained nodes without TLS | Neither | An excuse, since the new site is in reach. In three runs the old nodes halted or had no quorum. The clause is gone |
| Old data after a rollback | The first, before there were mirrors | Sound without mirrors. With them it is a trade-off (find 4), and the manual now says so |
| Numbers or ids repeat | The first | Sound, if the mirrors' disks go back too |
| An offline view lacks an own commit | The second | A trade-off: commits do not wait for a stalled cache file |
| A revoked node is trusted | The first | Sound |
| A workstation refuses good nodes | Both, and both said that it can be closed | An excuse: the certificates name the other database. It has left the failure model's table |
| A revoked name is let in | The second | Sound |
| A revoked admin reaches a cut-off node | The second | A fair trade-off |

Only the third and fourth were run. The others were judged by their arguments.

## The changed tests

- **`ChoiceOfGatewayTest`** now has nodes of equal speed. Its assertions are as strict, but it covers less, and the reason that was given is incomplete. With threads that wait up to 320 µs in place of 80, seed 302 fails three scripts because the *robbed* node keeps its workstations. So beside a somewhat slower peer, a node that loses a third of its time may not be left. That costs only time.
- **`VersionOnOneDiskTest`** went from five seeds to two. It passes on twelve.
- **`RepairingNodeTest` and `DamagedFolderTest`** asserted the deletion of find 5, and now assert the opposite.
- The other changes that were read only add cases, move them, or expect a fixed bug to pass. The split of `SecondSiteDrill` was not read.

## Not tried

Excel. Random merges of bytes or entries, and random offline edits. Areas beside any of these. Injected read errors, power cuts, slow links between nodes, a path that drops large packets, and the heap's new reserve. Restores, promotions and renewals. More than five nodes in a site, and large databases. The dropping of a lost baseline was only read.
