# A long transfer on a clogged link ended a live client's locks

**Found by** a model, as a cost of [leases that run from a stamp](../decisions/leases-run-from-a-stamp.md). 0.4.0 kept these locks. The download was found by looking for the same mistake.

**How it showed.** A holder uploads for 9 s, and a new connection takes 5 s to open meanwhile. Its lock expired and the commit was refused. A download of 12 s ended a lock too.

**Cause.** Heartbeats wait behind an upload, and new stamps behind a download. The second connection that stands in was opened only once the link was clogged, and was given up after 4 s.

**Fix.**

- A holder opens the second connection before it sends a commit, lock or claim of over 32 KiB, and waits for its first answer: a second for each 200 kB, from 1 s to 5 s, and half of the remaining timeout at most.
- While the session hears its gateway, that connection gets 20 s to open or to answer. Another is still tried after 4 s.
- Nobody knows beforehand that an answer is large. But heartbeats still go up during a download, so while bytes arrive the client adds the time that has passed to its last stamp.
  It was alive at that moment, so a delayed heartbeat still lengthens nothing, and a client that hears nothing adds nothing. The leader never counts a stamp as later than its own clock, and the next stamp that did not wait replaces the sum.

| not built | why |
|---|---|
| Counting arriving bytes as a heartbeat, as 0.4.0 did | A dead client's bytes go on arriving from a buffer |
| A second connection for every holder | It doubles the connections of 3,000 workstations, and a lock that is followed at once by an upload must still wait for it |

**Cost.** A holder's first large call in 4 s waits for a handshake, which is about four round trips.
If the log's clock stands still during a download, the client's stamp is ahead of it until that download ends, and its heartbeats count from their arrival.

**Tests.** `UploadOnACloggedLinkLosesLock` and `DownloadOnACloggedLinkLosesLock` on real processes, and `LockKeepAliveTest`.

## The first fix waited too long

**Found by** an independent model tester. With a healthy session, and a proxy that held only new connections, a holder's commit of 40 kB took 15 s, where it had taken 0.3 s. One that conflicted took 27 s and held up a colleague for 3 s.

**Cause.** The wait was half of the remaining timeout, whatever the size. Each attempt waited anew, and a bulk commit twice.

**Fix.** The wait follows the size, as above. Once it has come to nothing, later uploads do not wait until a connection has answered or the locks are released. The client goes on dialling meanwhile.
The same commits now take 1.1 s and 17 ms. A flat limit of a second was not chosen: a large upload needs the second connection most, and notices the wait least.

**Cost.** While new connections stall, the first large call under a lock still waits up to 5 s. If a connection takes longer than the wait plus the lease of 7 s, and the upload outlasts the lease, the lock ends and the commit is refused.

**Tests.** `LockKeepAliveTest.uploadsWaitBrieflyAndOnceForAConnectionThatStalls` and `anUploadWaitsAgainOnceAStallIsOver`.

## Still open

The same tester found that an election during a download of 18 s ends the lock, if no new connection opens either. A colleague wrote the object after 8.9 s, and `isHeld` was false. Nothing wrong was committed. It was so before these fixes too.
The client moves on a stamp of the old leader, which counts for no later than the new term's start, and the new leader's stamps wait behind the download.

No fix was built. Counting the old stamp in full could keep a dead client's lock for over 10 s, since the old leader's clock may have been ahead. Letting stamps overtake a large answer needs that answer to be sent in parts.

`LockKeepAliveTest.behindADownloadAndThroughAnElectionWhileNoConnectionOpens` is expected to fail. It runs the real client against a model of the leader's rule.

An upload that outlasts the lease also ends the lock if no second connection opens at all. The tester saw that once, and `behindAnUploadWhileNoConnectionOpens` is expected to fail. Heartbeats would have to travel between the parts of an upload.
