# Leaked connections shut the operator out

**Found by** independent model testers, as were the two smaller faults below.

**How it showed.** A program leaked clients until every node was full. Commits went on, but `status` said unavailable, and `sessions` could not name the culprit.

**Cause.** A gateway counted every client at its hello, and refused all alike.

**Fix.** A connection counts as a workstation only once it opens a session that is not an operator's. `ConnectionLimit` has all the counts, and the cap for each gateway is gone.
Workstations are refused at seven eighths of the limit, less the nodes' connections. Operators' sessions and clients without a session go on to fifteen sixteenths, where the oldest of the larger of those two groups gives way. So leaking those shuts nobody out either.
A full site node lets 64 more connections ask for its status.

| not built | why |
|---|---|
| Keep room for the role `admin` | The tester's program had an admin's certificate, and without TLS every client is an admin |
| A flag in the hello | A hello can never change, and 0.6.0's tools must get in too. `Open` already says whether it is an operator's |
| A second port | One more for every firewall, and a leak of `Admin` objects would fill it |
| Close the oldest connection of any kind | Strangers without a certificate could then cut off a backup |

**Limit.** While leaked `Admin` objects keep displacing one another, an operator's own session is cut now and then, and connects again. `status` and the list of sessions need no session.

**Tests.** `NodeBoundsTest.anOperatorGetsIntoANodeThatIsFullOfWorkstations`, `ConnectionLimitTest` and `SiteServerTest.givesItsStatusThoughItHasNoRoomForAWorkstation`.

## The manual's open files were too few

It asks for two for each workstation, and at least 1,024. That admitted 448 and not 512, since the node kept 512 for itself. It needs about 70 and 160 for its store there, so it now keeps 128 and a quarter of the limit, and at most half.
1,024 files admit 560 workstations, less two for each other node. The ceiling of 26,000 was not in the manual, and now is. `ConnectionLimitTest.twoFilesAdmitAWorkstation` checks every size.

## A certificate without a role hung for 30 s

The handshake succeeded, and the node then hung up without a word, which a client takes for a node that has died. It now answers the hello with a denial that says which OU is needed, and a browser gets a 403 with the same text.
`TlsTest.aCertificateWithoutARoleIsDeniedWithTheReason`.

## The commands that read objects were still refused

An independent model tester found that `log`, `claims`, `get` and `baseline` connected as workstations, though `baseline drop` is the way out of a full disk. They now open an operator's session, as do `undo`, `export`, `diff`, `check` and `roots`.
That does not let them into an unfinished restore, which is always a rehearsal and so still takes `--rehearsal`. The same test in `NodeBoundsTest` runs three of them.

## Without epoll, closed connections kept their descriptors

An independent model tester had 24 threads connect to a full node of 256 files and vanish. Its descriptors ran out, and it halted at its next history file. With epoll, or with 1,024 files, it did not.
The limit counted a connection as gone once it was closed, but the JDK frees the descriptor only when every selector that had the socket has run again, and the handshake threads were busy. A closed connection now counts until then, which is checked after 1 ms and then less often.
Waiting for one turn of the connection's last thread would not do, since it passes through up to three. `ConnectionLimitTest.aClosedSocketCountsUntilEverySelectorHasLetGoOfItsDescriptor`.

## A site node ignored its limit on files

It took 4,096 connections whatever it could open, so with 1,024 files the same tester used them all up before the room for visitors began. Workstations now get half of the files at most. `SiteServerTest.givesWorkstationsOnlyHalfOfItsOpenFiles`.
