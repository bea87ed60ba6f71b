# A commit over very slow links, and six small faults

Independent model testers found most of them. All are fixed, except where it says so.

## A large commit over very slow links

On real nodes, also of 0.6.0, 1 MB never committed over links of 50 kB/s, and the error blamed a missing majority. `SlowLinksTest` narrows all links between simulated nodes, with a timeout of 50 s. Before the fix:

| link | commit | result | sent to one follower |
|---|---|---|---|
| 100 kB/s | 1 × 2.1 MB | commits in 21 s | 2.1 MB |
| 50 kB/s | 1 × 0.9 MB | commits in 18 s | 0.9 MB |
| 50 kB/s | 1 × 1 MB | "The staged writes expired before they were ordered" | 3 MB |
| 50 kB/s | 20 × 100 kB | "does not have a majority of its replicas" | 4 MB |

The first suspect was the kernel's socket buffers, but the simulation fails without any. Staged writes live for 20 s from their seal, and the gateway sent that as soon as under 2 MiB were on their way. At 50 kB/s those take 42 s.

| option | verdict |
|---|---|
| Always seal after the last piece is acknowledged | Not built. One more round trip and fsync for every large commit |
| A life that grows with the size | Not built. The writes of a dead gateway would hold their room for up to two minutes |
| A second seal that extends the life | Not built. Replicas could then disagree on when the writes expire |
| **Seal once what is on its way would arrive in 5 s, at that node's last pace** | Chosen. Both failing rows commit |

With no pace known, 256 KiB may be ahead of the seal. So a gateway's first larger commit to a node waits one more round, which was not timed. If links turn slow after a quick commit, one attempt expires, and the refusal names the links.
A first version of that message was used whenever the replicas were heard from, and so blamed links for disks that hung.

## A path that drops only full-sized packets

Pings are small, so each new connection looked sound, and `status` said healthy. A connection for large messages now counts as working only once 700 pings, sent in one write of about 10 KB, have been answered. A padded ping would be simpler, but 0.6.0 knows none.
A failed try costs the connection, so there is one in ten seconds at most.

The first version tried only after a connection had ended in silence. But a path can stick in one direction, and the sender then hears pings until the end. The burst also passed for a large message that was arriving, as did any empty read of a socket without TLS.

## The small faults

| fault | fix | test |
|---|---|---|
| A full node refused an admin's `import` | It and `discard-import` open an operator's session | `NodeBoundsTest` |
| `status` called a healthy rehearsal in doubt degraded or unavailable | A withheld status that names a leader gives the state `unknown`, and exit code 4 | `RevocationWatchTest` |
| `sessions` hid why running nodes refused | It gives every address's answer | `RevocationWatchTest` |
| A renewal of the nodes in a folder cut off one whose folder had moved away | It asks the cluster for its nodes, and keeps old certificates valid if one is missing. **It is still open if no node answers.** A list in the folder would have passed the test and helped nobody, since the folders at risk are older than any such list | `RenewalTest` |
| An edit that queries its own new table is `Unverified` after an import | Fixed with the other faults of alternatives | `AlternativesTransferTest` |

## Still open: key updates

A node ends a TLS connection at the 33rd key update in a row, which is BoringSSL's limit. The JDK sends one after each record once it has read 137 GB, until the node's answer comes from behind a large download. `TlsTest` shows both sides of the limit.
Netty has no call by which a node could renew its keys first. A client that reconnected before 137 GB would pay what the fault costs, which is one new connection. So nothing was changed.

## Reported, and not bugs

- A renewed `admin` lasts five years. The manual says so of all clients' certificates.
- `export --root` ignores `--without-alternative`. Only a full export carries alternatives.
- `credentials revoke` exits with 0 beside a rehearsal whose original has not finished its upgrade. That rehearsal refuses all of the original's names, and the command says so.
