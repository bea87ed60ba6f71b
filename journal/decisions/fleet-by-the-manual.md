# Running a fleet by the manual

The tests run from a checkout, as one user, with a locale. This is a model's walk through the manual from the packaged archives, on one machine.
Three nodes with TLS ran as `nobody`, with an empty environment and settings that root owns, under a folder named `værft 1`.
The second build was an archive of 0.6.0, packaged from the sources with the edits of `NextRelease`. Fixes to the launcher and to Python were copied into the unpacked archives.

| promise | seen |
|---|---|
| Nodes are upgraded one at a time under load, with no failed call | Seven restarts, under eight threads of a 0.5.0 and a 0.6.0 client. 16,141 updates, each read back, with no error. The shared count was exact. The longest update and read took 0.57 s |
| A node can go back until the finish | One went back and forward again. An early finish was refused, and named the node. After it, the old release exited with 78 and said why |
| Unpacking over the last release, and `--version` | Each of those restarts did so, in both directions |
| The operator sees each release, and sets a floor | `status` listed nodes and clients. At 0.6 the old client and the old command were told to upgrade. 0.0 let them in again |
| A client of 0.4.0 is told what to do | "Upgrade this program's Keelson library" |
| Two builds in CI and in the torture run | `RollingUpgradeTest`, and the fault `upgrade` |
| `sessions` | Both clients by name, with rates, waits, reruns and reservations, and the contended object with its type and writers |
| The pages, in a browser | Chromium showed the status, the roots, and an object with its history. A local relay held the reader's certificate, so importing `browser.p12` was not tried |
| Pins | A killed reader's snapshot was listed and dropped |
| Warnings of certificates | `status` warned of a reader's with ten days left and of a node's with nine. The node's log and metric did too. Renewal ended the reader's warning |
| Help texts | All 148 metrics of the product |
| New addresses | All three moved to other ports, with their data |
| Read-only settings | Founded, and opened. With all disks wiped the cluster [served nobody](supervised-nodes.md) |
| A name that does not resolve | The error said so |
| The systemd unit | `systemd-analyze verify` passed. Its command gave 143 on SIGTERM, and 78 on a halt. **No systemd ran it,** so the wait for the clock and the restarts were not seen |
| Python | `pip install` from the archive, and the manual's program. 1,000 warm reads took [2 to 5 ms](other-languages.md#documents-are-shared), or 8 to 10 for a class that is not frozen |
| `export` by root, type and baseline | The expected number of objects each time |
| CSV | Gnumeric read 15 awkward texts as text. Excel was not tried |

## What failed

48 commands and 37 Python calls were given bad input or awkward files. The rest got the right result or an error that names the cause, except that Python answered an id in place of a `Ref`, or a name in place of a `Root`, with a bare `AttributeError`. It now raises a `TypeError` that says what to give.

| failure | fix |
|---|---|
| No node started: with no locale, Java garbles a path that is not ASCII. Python's bridge died too, under `LC_ALL=C` | Both launchers then set `C.UTF-8` |
| A spreadsheet that splits at semicolons would start a cell inside `a;=1+1`. The manual only said to use commas. This was found by reading the file | An apostrophe there too. A first line `sep=,` would be a row to other programs |
| `export pipes.csv` wrote JSON Lines | The name selects CSV |
| `KEELSON_CLUSTER` from a file with CRLF was "not an address", and looked like one | Addresses are trimmed |
| Python took `a:1,b:2` for one host, and waited 30 s | It splits them. Java refuses at once |
| A byte order mark became part of the first line of `revoked-nodes` | It is dropped |
| `maintenance --for 3` means seconds, and did not say so | It prints the time |
| A cluster that was founded again took a restore, and could not be promoted | [It refuses](supervised-nodes.md) |
