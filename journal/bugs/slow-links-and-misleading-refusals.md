# A commit over very slow links, and four small faults

**All are open.** Independent model testers found them, except the refusal of `import`, which was left over when [other commands were let into a full node](leaked-connections-shut-the-operator-out.md). Each has a test that is expected to fail.

## A large commit over very slow links

On real nodes, also of 0.6.0, 1 MB never committed over links of 50 kB/s, and the error blamed a missing majority. `SlowLinksTest` narrows all links between simulated nodes, with a timeout of 50 s:

| link | commit | result | sent to one follower |
|---|---|---|---|
| 100 kB/s | 1 × 2.1 MB | commits in 21 s | 2.1 MB |
| 50 kB/s | 1 × 0.9 MB | commits in 18 s | 0.9 MB |
| 50 kB/s | 1 × 1 MB | "The staged writes expired before they were ordered" | 3 MB |
| 50 kB/s | 20 × 100 kB | "does not have a majority of its replicas" | 4 MB |

Each refusal makes the client send everything again. The first suspect was the kernel's socket buffers, but the simulation fails without any. The cause is not proven. The limit lies near 1 MB in 20 s, which is `STAGE_LIFE_MILLIS`, so start at `Commit.isOnlySlow` and at how `BulkStager` sees progress.

## The small faults

| fault | cause, by reading | test |
|---|---|---|
| A full node refuses an admin's `import` | `ImportCommand` connects as a workstation | `NodeBoundsTest` |
| `status` calls a healthy rehearsal in doubt degraded or unavailable | It takes a withheld status for a fault | `RevocationWatchTest` |
| `sessions` hides why running nodes refused | `AdminClient.anySessions` keeps only the last address's answer | `RevocationWatchTest` |
| An edit that queries its own new table is `Unverified` after an import | `PortableQueries.export` looks for the table in the snapshot, which lacks it | `AlternativesTransferTest` |

## Reported, and not bugs

- A renewed `admin` lasts five years. The manual says so of all clients' certificates.
- `export --root` ignores `--without-alternative`. Only a full export carries alternatives.
- `credentials revoke` exits with 0 beside a rehearsal whose original has not finished its upgrade. That rehearsal refuses all of the original's names, and the command says so.
