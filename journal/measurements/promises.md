# The promises

Everything that the brief and the manual promise, model-listed from the manual of `7906e282` (0.5.0), starting from the list for 0.3.0. Nothing here says whether a promise is kept: [the audit](audit-of-0.5.0.md) does.
An id keeps its subject from one release to the next. Exceptions drop their suffix, as in `Conflict`. The last column compares with 0.3.0, and is empty where nothing has changed.

## B. The brief

| id | promise | since 0.3.0 |
|---|---|---|
| B1 | "A commit counts as saved only once it is acknowledged, and it is acknowledged only after a majority of its shard's replicas have made it durable. It survives the crash of any minority of those replicas and of every client." | |
| B2 | "Committed transactions, including read-only ones served entirely from cache, are serializable. No committed transaction observed a version that a conflicting earlier commit had replaced." | |
| B3 | "Aborted or unacknowledged transactions leave no visible effects." | |
| B4 | "A client cut off from its server may read its cache, but it cannot commit. Its cached copies stop holding back writers within a 10-second lease." | |
| B5 | "When overloaded, the system may delay commits or refuse them with an explicit abort, but it never returns a wrong result." | |
| B6 | "Invalidation storms. One hot deck-plan object cached by 2,500 clients changes 50 times a second, which means 125,000 invalidations a second fanned out from one shard." | |
| B7 | "Abort spirals. Under optimistic validation, a 2,000-object transaction that touches hot objects can abort repeatedly, and retries multiply the server's load." | |
| B8 | "Silent clients. A workstation that crashes or is cut off still holds cached copies or callbacks. Writers must not wait forever, and that client must not commit from a cache it can no longer trust." | |

## C. Core

| id | promise | since 0.3.0 |
|---|---|---|
| C1 | A commit is acknowledged, or resolved as committed, only once a majority of every written shard has fsynced it, and applies wholly or not at all. | |
| C2 | A commit survives all nodes crashing at once, and the loss, rollback or corruption of a minority's disks. | |
| C3 | No read gives bytes that nobody wrote to that object, or misses an object that nobody deleted. | |
| C4 | A restarted node counts only once it has caught up, and one that applied what the voters lost halts. | |
| C5 | Every transaction is strictly serializable: it sees every commit acknowledged before it began, even wholly from the cache. | |
| C6 | `update`, `write`, `begin` and `save` commit, even without writes, only if all that they read, absent objects included, is still current. | |
| C7 | `read`, `snapshot` and a backup take their place between call and return, and never fail for a conflict. | |
| C8 | A body's exception leaves no effect, and reaches the caller only if that run saw every commit acknowledged before the call. | |
| C9 | A discarded run or `offline` view shows the state after some commit, never a mix; deferred values that it sees are durable and certain to commit. | |
| C10 | Nobody reads a value from a run that was rerun, refused, aborted or fenced, and writer and readers see one commit number. | |
| C11 | No invalidation is lost, a cached copy of any age is found out, and a copy from another database or history is never trusted. | |
| C12 | A commit whose answer is lost is acknowledged late or fenced for ever; past the timeout it gives `InDoubt`, never "aborted". | |
| C13 | `resolve`, from any process of that client or an admin, is right for the last 50,000 committing clients and all lock holders, and otherwise says unknown. | |
| C14 | After any `KeelsonException` but `InDoubt`, the transaction has had no effect and never will. | |
| C15 | No commit, even a read-only one, succeeds without an answer to a request made after its body ended or `commit` was called. | since 0.6.0 also a `read`'s rerun |
| C16 | A cached copy holds back no writer; silence ends a reservation in about 1 s, and a lock in about 7 s and within 10 s. | |
| C17 | A client in contact keeps its locks through commits in doubt, long uploads, busy or interrupted threads and any number of other clients. Contact means a round trip to the leader of under 5 s, or 0.9 s behind a large transfer. | weaker: contact is defined |
| C18 | A lock takes all its objects or none; others can read but not write or lock them; any thread may close it at any time without failing another's commit. | |
| C19 | A lock survives a restart of all nodes if its holder returns within the lease, or within two minutes if nobody else has needed its objects. | stronger, since `957b990f` |
| C20 | From a lock's expiry until its checkout is closed, the holder's commits that read or wrote its objects fail with `Locked` or `Conflict`; `isHeld` answers for that checkout. | |
| C21 | `lock` throws `LimitExceeded` at once past 100,000 objects a client (1,000 while all locks cover over 1,000,000 pages), 1,200,000 pages a name or 1,500,000 a cluster. | |
| C22 | A claim takes all or none, an object is in one claim at most, every client of that name may write, and others get `Locked` at once on write, lock or claim. | |
| C23 | A claim is as durable as a commit, and ends only by release, expiry (72 hours by default, up to 90 days), a break or revocation. | |
| C24 | Claiming a name again replaces that claim and keeps its number. | |
| C25 | After a break, the holder's commits that read or write its objects fail with `Locked` until release, retaking or expiry, and nobody else is held back. | |
| C26 | A claim may hold 100,000 objects, a name 10,000 claims on 100,000 pages, and the cluster 100,000 on 1,000,000. | |
| C27 | A hot object costs its shard at most one read per gateway per version, and an idle holder nothing. | |
| C28 | A long `update` on a busy object, computing under 10 s, commits within a few attempts, and reservations never deadlock. | |
| C29 | The timeout (30 s by default) bounds a call's total waits outside its body, and each fetch by itself, plus 1 s to resolve. | |
| C30 | Refusal, or timing out behind the client's own 64 reads or 64 updates, gives `Overloaded`, in a lasting overload at once; repeated losses `Conflict`; no answer `Unavailable` or `InDoubt`. | changed: at once |
| C31 | A gateway holds answers to updates back for half a second at most, and refuses reads after a second. Backlogs of 2 s are refused once most workstations have them. The cluster recovers unaided. | changed |
| C32 | Large reads and commits are each sent once, other clients' small ones pass them, and a slow link goes on while bytes move, until the timeout. | |
| C33 | Every queue is bounded, and clients cannot exhaust a node's heap or files; one that reads no answers is disconnected and keeps its cache. | |
| C34 | A shard without a majority stops only the transactions that need it. | |
| C35 | While any one node is dead, frozen or cut off, no error reaches a caller of `read` or `update` (goal for the pause: 1.5 s). | |
| C36 | After every fault, each node counts and each client commits again within a minute. | |
| C37 | Clocks and judgements of slowness never decide what is right. | |
| C38 | Each commit records its author (the certificate's name under TLS), written objects and message, and its time while most clocks agree within a second. | weaker: undated commits |
| C39 | `asOf`, `versions`, `changes` and the log give exactly what was committed, or `SnapshotTooOld`, never a newer value; a future commit gives `IllegalArgument`. | |
| C40 | Every commit from `oldest()` on can be read, and `newest()` is at least every acknowledged commit. | |
| C41 | History lasts until most replicas of a shard pass `history_days` (7; 0 means five minutes; downtime not counted) or `history_disk_percent` (25). It never goes while there is room, and one small node shortens nothing. | changed: one horizon |
| C42 | History survives moves, replaced disks, a damaged history file and wrong clocks. | |
| C43 | `follow` gives every commit once, in order, across reconnections, and resumes from `position()`. | |
| C44 | A time's commit never changes later, a time that `log` prints names that commit, and while most clocks are right times are within 1 s (0.5 s of the median). | |
| C45 | A time over 5 s ahead of the servers', an ambiguous one, or one among undated commits, throws `IllegalArgument`. | changed |
| C46 | `undo` atomically puts back a commit's objects, roots, entries and additions, or changes nothing and names what is in the way, a constraint included, in `UndoRefused`; undoing 0 throws `IllegalArgument`. | stronger: by entry |
| C47 | Any number of snapshots, exports and backups keep their commit across outages, restarts, moves, replaced disks and 90 days of client silence. Only lack of room ends one. | stronger: was five minutes |
| C48 | The horizon only rises, and is the same on every node. | **new** |
| C49 | A baseline is saved on a majority of every shard before `keep` returns. It shows exactly its commit until it is dropped, past the history and on a full disk. There may be 4,096. | **new** |
| C50 | `between` gives exactly the objects whose values differ between two commits or baselines, in either order. | **new** |
| C51 | Whether a page is pushed, pulled or busy never changes what a read returns. | **new** |
| C52 | Every promise above holds behind a site node. Commits, locks and claims go to the cluster, in the workstation's own name. | **new** |
| C53 | Distant or long updates delay the acknowledgement of a hot object's changes but not their rate, and take about a third of its time. | **new** |

## L. Client library

| id | promise | since 0.3.0 |
|---|---|---|
| L1 | A client given any few nodes learns the rest, and moves to another on failure with its cache. | |
| L2 | A transaction sees its own writes; a stale `read` repeats once; `begin` never reruns, may last hours, and aborts when closed. | |
| L3 | `write`, `commit`, `save` and `undo` return their commit's number, or 0 if they wrote nothing. | |
| L4 | An update never gets `SnapshotTooOld`, and `begin` does not conflict on roots that it did not use. | |
| L5 | An id is never 0, changed or reused; a reference leads to its own object or nowhere, even after an abort or restore. | |
| L6 | An object stays, with its record type, until deleted; then `get`, `put`, `overwrite` and `delete` throw `NoSuchObject` and `find` is empty. `delete` counts as a read. | changed |
| L7 | What is prefetched or read ahead causes no conflict; `prefetchReachable` stops at half the cache. | |
| L8 | Inside a body, on its connection and thread, `update`, `write`, `begin`, `commit`, `lock`, `claim`, `releaseClaim`, `watch` and session calls throw `IllegalState`. So does an offline read in an update or edit. | stronger |
| L9 | A `read` nested in an update sees committed data only, and is validated with that update. | |
| L10 | A body that waits for another thread's write to what it read throws `Conflict` after three or four attempts. | |
| L11 | Threads may share a connection, transaction, view or session; a second simultaneous `modify` of an object, or use after the end, throws `IllegalState`. | |
| L12 | An application's computing or pinned virtual threads cannot freeze the client. | |
| L13 | `overwrite` lets the last writer win, checks the type, loses no stored field and respects locks; in bytes only a deletion fails it. | changed: refuses, and does not merge |
| L14 | Values are immutable and shareable, or decoded anew by each `get`, so changing one affects nothing without `put`. | |
| L15 | Every listed field type reads back as written (sorted collections in natural order); any other is refused by field name at first use. | |
| L16 | A write refuses whatever would not read back, including half a surrogate pair, an `Optional` of an empty `Optional`, an unreadable `Ref` type, and a constructor that changes its own result. | |
| L17 | Stored data never names a class to load. | |
| L18 | An absent field reads only as an `Optional` or with `@MayBeAbsent`; `@StoredAs` renames; numbers widen and types wrap in `Optional`. | changed: no zero is invented |
| L19 | `WrongType` names the field and the remedy, for an absent field, a whole number that does not fit, or an unknown constant or kind without `@Fallback`. | changed |
| L20 | A tool changes only objects that it reads whole. `UnknownFields` carry what it lacks, and only `forcePut` and `forceDelete` discard anything. | changed: refuses, and does not merge |
| L21 | Unknown fields follow the instance read, or its `@Key`. | **gone**, for L20 |
| L22 | A `@Fallback` is never stored, and an object that reads with one cannot be changed. | changed |
| L23 | An index is a serializable sorted map in Java's natural order, with half-open ranges, in which a key or range found empty conflicts with an insertion. | |
| L24 | Index writers conflict only in a shared leaf of up to 64, or by a split or join on the other's path. Sessions and undo conflict only by key or range. | stronger |
| L25 | An index stream repeats no entry while its transaction changes the index, and a change that throws half-way can never commit. | |
| L26 | A session shows the present database under its edits, and `save` commits them as one transaction, validating what they read and not the display. | |
| L27 | An edit never replaces or deletes a later version than the display last showed without a clash; `clashes()` lists all that would make a save conflict. | |
| L28 | An edit or `redo` that throws changes nothing, and a failed `save` keeps the edits. After `InDoubt` nothing is saved twice, and edits and saves throw until `session.resolve()`. | changed |
| L29 | `discard` also takes back later edits that read, changed or refer to what it wrote. `redo` reruns clashing edits and those affected, accepts only clashes that were listed or displayed, and keeps created ids. | stronger |
| L30 | A session shows an index or the roots rightly, or throws `Conflict`. | |
| L31 | A session in memory or a file holds nothing at the servers, outlasts any time offline, and its reads never wait for an edit or save. | |
| L32 | A watch reports every change after the call, deletions included, coalesced to the newest, in commit order and across reconnections. | |
| L33 | Listener calls come one at a time and may transact or close the watch; one that blocks delays only its own watch, and one that throws does not end it. | |
| L34 | An unreadable object does not hide other changes in a listener's call. | |
| L35 | A cache file survives exits and crashes, refetches only what changed, serves one client at a time, and is not shrunk by a smaller cache. Another program's file is left alone, and a revoked client erases its own. | stronger |
| L36 | `offline()` is consistent and needs no server, throws `Unavailable` for what is not cached, and keeps its picture within an eighth of the cache until ten minutes idle. | |
| L37 | With objects in its file and no answer in 3 s, `connect` starts offline and goes online by itself; otherwise it throws `Unavailable` at the timeout. | |
| L38 | With a cache file, an online client keeps the whole cache current and readable in one offline view, large objects included; what was read or prefetched stays until the cache overflows. | |
| L39 | Cached objects, decoded values and older versions stay within `withCacheBytes` (default half the heap, up to 2 GiB), at their heap size. | |
| L40 | Unsaved edits stay within one transaction's limits and a quarter of the heap; past that an edit throws `LimitExceeded` and earlier ones can be saved. | |
| L41 | Listeners' values stay within 1/16 of the heap (1/64 a call), and a commit's changes are split only if they alone exceed a call. | |
| L42 | `asOf` views keep at most half the cache, views' decoded values 1/8 of it, the file's index the greater of 1/16 heap and 1/4 cache, and evicted pages 4 MiB a transaction and 1/32 heap. | |
| L43 | An object may have 16 MiB (11 bytes a reference) and 999 levels; a transaction may write 100,000 objects and 64 MiB and read 2,000,000; past a limit comes `LimitExceeded`. | |
| L44 | A client may watch 100,000 objects; names of roots, claims and baselines may have 256 characters, messages 1,000 (30,000 a session) and index keys 1,024. | changed |
| L45 | Byte reads and decoders get private copies, `scan` visits every object in id order, and `version` is the last change's number, deletion included. | |
| L46 | `close` releases locks and snapshots and saves the cache file, or throws if it cannot. | stronger |
| L47 | The client and typed layer run on Java 21, also as modules. | |
| L48 | `TestDatabase` is the real server; a stopped node keeps its data and port and catches up; parallel ones never share a port; `close` deletes all and throws if a node halted. | |
| L49 | Every writer maintains a table's indexes: records, sessions, alternatives, undo, Python and bytes. That never makes a session clash or `begin` fail. | **new** |
| L50 | A table's queries by key, range, reference and box are serializable, and see the transaction's or session's earlier writes. | **new** |
| L51 | No commit leaves two members with one unique key, or a declared reference to an object that is deleted or in no table. Constraints are checked after the body. | **new** |
| L52 | `addIndex` and `dropIndex` work while others write, and finish when called again. An index whose constraint the members break is not added. | **new** |
| L53 | A followed query gives its whole answer, and then each object that enters it, changes or leaves it. | **new** |
| L54 | `copy` takes a graph as of one commit, with tables, indexes, sets and sums, and nothing leads to the copy until it is whole. | **new** |
| L55 | Additions to a `Sum` or `RefSet` never conflict, apply exactly once at the commit, and show in the transaction's own reads. An overflow or a deletion fails the commit whole. | **new** |
| L56 | Each edit, discard, redo and resolution in a session's file is synced before it returns. A file that is damaged, or another database's, is refused and left as it is. | **new** |
| L57 | After a death during a save, the reopened session is empty or has all its edits. No copy of a file saves an edit a second time. | **new** |
| L58 | Offline, an edit runs on the cache, and its save checks all that it read. | **new** |
| L59 | An alternative has one writer, can be viewed by anyone, is merged and deleted in one transaction, and is in backups. | **new** |
| L60 | A clash can be resolved by value, as a new edit whose discarding brings the clash back. | **new** |
| L61 | Python and the bridge have the same guarantees as Java, and a write is exact or refused. | **new** |

## O. Operator

| id | promise | since 0.3.0 |
|---|---|---|
| O1 | A failure, unwritable output included, is one line on standard error and exit 1; misuse exits 2; a node that must not be restarted exits 78. | changed |
| O2 | `status` exits 0 only if every group counts every node and any one may be stopped; 3 if a node is down, slow, stopping, catching up, fetching history or out of space; 4 without a majority, or if a shard has stopped growing. | changed |
| O3 | The status page and `/health.json` give the verdict of `status`. | |
| O4 | `resolve` exits 0 for committed, 3 for aborted and 4 for unknown. | |
| O5 | `local stop` keeps the data unless given `--delete`. | |
| O6 | Only node 1's first start, with a `found-once.json` under a day old, founds a database; a wholly wiped cluster waits and says so. | |
| O7 | A wrong setting is named by its key, and a folder of another node or database is refused. | |
| O8 | A copy of a running node's folder is refused and stops; a stopped node's folder may move with its address. | |
| O9 | Every IP address of a host is tried, IPv6 included, and a host is the same in any spelling. | |
| O10 | Secret files and backups are private to their owner, even over a readable `FILE.partial`. | |
| O11 | Off loopback credentials are required; both ends of every connection, the status page's included, then show the cluster's certificates over TLS 1.3. | |
| O12 | A reader may only read, watch, back up and see status; a writer also commit and lock; only an admin change the cluster, vouch, revoke, restore, promote, break claims or resolve others' commits. | |
| O13 | Revoking a name ends its sessions at once, its claims, and its locks within 10 s, and shuts it out for ever; an unissued name needs `--unlisted`. | |
| O14 | A connection ends when either certificate expires, with an `AccessDenied` that names it; renewed files are used without a restart. | |
| O15 | A drained or replaced node is revoked as it leaves; nodes neither hear nor send to a revoked node, and clients open no session with it. | |
| O16 | Three nodes survive losing one, five with `--replication 5` two, and three zones one zone; replicas are in different zones where there are enough. | |
| O17 | `add-node`, `drain-node` (alive or dead) and `replace-node` lose nothing if interrupted and finish when rerun; `add-node` calls off a drain. | |
| O18 | A node on an empty folder refills itself, one silent for 5 minutes is rebuilt on others, and after total power loss the cluster re-forms once every voter is back. | |
| O19 | SIGTERM hands over within 4 s, and a rolling restart with `status --wait` fails no call. | |
| O20 | A much slower node is named and relieved, and resumes seconds after recovering; an fsync hung for 3 s is always reported. | |
| O21 | New shards open by themselves past 8 GiB, and a node's store memory and files are bounded. Past its disk's pace a node slows writers by up to 1.5 s, and does not delay reads. | stronger |
| O22 | A full disk loses no commit; the node keeps its reserve (2 GiB or a tenth, plus its largest file and recent log) and `disk_limit_bytes`, refusing writes only if the data alone does not fit. | |
| O23 | On a full disk, transactions that only delete or change roots commit, and within a budget those that also write. Room returns in about 10 s unless a snapshot or baseline shows it, and writes resume unaided. | weaker: shrinking no longer passes |
| O24 | One full node stops its shards from growing until its replicas have moved. Once it is overfull or stopped, a majority with room goes on. | weaker: a majority was enough |
| O25 | A node never serves damaged data: pages are scrubbed and repaired while it serves, and on log or index damage it stops and names the file. | |
| O26 | A backup is online and consistent at one commit, holds every object with its id, the roots, baselines and revoked names, appears only when whole and never replaces a file. | stronger |
| O27 | `backup verify` checks every byte without a cluster. | |
| O28 | An interrupted backup rerun within 12 hours goes on at the same commit, if the history has it. | |
| O29 | An incremental backup builds on any earlier one of that database, however old, except salvaged and 0.1.0 ones. | |
| O30 | A restore goes only into a cluster without commits, of any size; a rerun checks the files and resumes, or succeeds if it had finished and nothing was committed since. | |
| O31 | An unfinished restore serves only an admin's `--rehearsal` commands. | |
| O32 | With `--authority-from`, workstations keep their credentials, revoked names stay out, node numbers do not repeat, and nobody is served before the restore unless `--empty`. | |
| O33 | An unpromoted restore serves, at any address, only those who ask for a rehearsal, and they use no live database and no cache file. | |
| O34 | Promotion ends a rehearsal's sessions, locks and claims, and retires every node of the original. Changes, unreached nodes and later commits each need the operator's word. | changed: it retires |
| O35 | A restored database numbers commits, versions and claims from a random point at least a billion on, so the original's numbers are refused as too old. | |
| O36 | A workstation that moves to a restore drops its cache and locks, its watches report restored values, an open `begin` or `snapshot` throws `DatabaseReplaced`, and session edits cannot be saved. | |
| O37 | A running program follows a promoted restore only at a majority of the old addresses with no old node serving, and never an empty database; a starting one needs a majority of its addresses. | |
| O38 | `vouch` for a majority with intact disks lets it go on without the absent nodes. | |
| O39 | `salvage` writes a consistent backup of the newest commit at which the disks hold every shard, or names the missing shards and their nodes. | |
| O40 | `import` checks the whole file before writing, names the faulty line, and refuses unknown ids, a cut export, damaged gzip, non-UTF-8 text and a line over a quarter of its heap. | |
| O41 | `import` shows the whole graph or none, and takes over a root only with `--replace-roots`. It deletes what it stored after a refusal or Ctrl-C, and goes on from there after a kill. | changed: it resumes |
| O42 | `discard-import` is safe at any time: a running import fails, and one that set its roots keeps its objects. | |
| O43 | `export` writes every object of one snapshot and replaces a file only with `--force`; importing it gives the same graph, with exact numbers, also at the size and nesting limits. | |
| O44 | Memory for import and export does not grow with the input. | |
| O45 | What a released version stored opens whole in every later one, format 1 backups and cache files included. | |
| O46 | Stopping all nodes and starting them on the same folders upgrades from 0.4.0 or earlier, whose clients then get `AccessDenied`. An older release refuses a newer folder or backup, and starts a newer cache file afresh. | changed: see O47 to O50 |
| O47 | Nodes of neighbouring releases run side by side, and go forward or back one at a time, with no failed call. | **new** |
| O48 | `upgrade finish` is refused while a node runs another release. Afterwards the old release refuses to start, and changes nothing. | **new** |
| O49 | Older and newer clients both work. Below the floor of `oldest-client`, later calls throw `AccessDenied`, which names both releases. | **new** |
| O50 | A node whose ledger differs from a majority's halts within about 5 s, and stays halted. | **new** |
| O51 | Losing a site node loses nothing. Within seconds its workstations work directly, with their caches and locks, and look for it at least every 16 s. It refetches damaged pages, and erases its cache after a restore. | **new** |
| O52 | A backup in parts is one commit's, and a restore refuses a foreign or missing part. | **new** |
| O53 | A node in maintenance is not rebuilt for up to 7 days, and a node that returns fetches only what has changed. `move-nodes` gives nodes new addresses. | **new** |
| O54 | Certificates are renewed with no restart, and nodes and `status` warn 30 days before one expires. | **new** |
| O55 | `export --root` and `--type` write exactly their selection, and no text in a CSV file becomes a formula. | **new** |
| O56 | `keelson check` verifies all indexes and declared references in one snapshot. `sessions` lists every workstation, and `/objects` changes nothing. | **new** |
