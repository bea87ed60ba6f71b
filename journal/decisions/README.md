# Decisions

Each begins by saying whether it still holds. A `.diff` beside one is a design that lost.

## Of 0.8.0

- [A group gets only its own roots](a-group-gets-its-own-roots.md)
- [A hiccup stays a hiccup](a-hiccup-stays-a-hiccup.md)
- [A mirror's log waits for its replicas](a-mirrors-log-waits-for-its-replicas.md)
- [A move has a price](a-move-has-a-price.md)
- [A plain put needs its body's read](a-plain-put-needs-a-read.md)
- [A restore leaps past the take-overs that its backup cannot know](a-restore-leaps-past-take-overs.md)
- [An edit names its objects' areas](an-edit-names-its-areas.md)
- [An error is no answer](an-error-is-no-answer.md)
- [Changes go first, for a while](changes-go-first.md)
- [Gateways share a side thread](gateways-share-a-thread.md)
- [Longer batches where workstations only update](longer-batches-for-updates.md)
- [Merges that keep the checkpoints' pace, and deletions in steps](smooth-background-writes.md)
- [What a commit undoes is recorded, and checked against the values](what-a-commit-undoes.md)

## Of 0.7.0

- [A cheaper checkpoint, and a cold page in one wait](a-cheaper-checkpoint.md)
- [A client in a program that runs short of threads, files or heap](a-client-in-a-short-program.md)
- [A client keeps its place at a busy node](a-client-keeps-its-place.md)
- [A late leader hands over](a-late-leader-hands-over.md)
- [A node with a damaged log or index refills itself](a-node-refills-itself.md)
- [A packed index, and no more merging](a-packed-index.md)
- [A large cluster serves from a few nodes](a-roster-of-gateways.md)
- [A second site](a-second-site.md)
- [A spreadsheet that comes back](a-spreadsheet-that-comes-back.md)
- [A table names its records](a-table-names-its-records.md)
- [A thin feed](a-thin-feed.md)
- [An export refuses to lose an alternative's edits](an-export-refuses-to-lose-edits.md)
- [An undo that no transaction can hold is made in parts](an-undo-in-parts.md)
- [Areas are sets of shards](areas.md)
- [A second site catches up in two groups](catching-up-in-two-groups.md)
- [Catching up without fetching twice](catching-up-without-fetching-twice.md)
- [Keelson finds dead links itself](dead-links.md)
- [Fewer cold lines for each request, and a page cache that stops growing](fewer-cold-lines.md)
- [Guesses and `Forget`s share requests and packets](guesses-share-packets.md)
- [Keys come only from stored bytes, and `get` refuses a member that shows another](keys-come-from-stored-bytes.md)
- [A redo keeps an id only for a key](keys-for-new-objects.md)
- [The library merges by stored field](merges-by-stored-field.md)
- [One admission rule](one-admission-rule.md)
- [One policy for read errors](one-policy-for-read-errors.md)
- [One previous release is spoken](one-previous-release.md)
- [Opening a zone](opening-a-zone.md)
- [Evicting pages whose time is over](pages-whose-time-is-over.md)
- [Python's copies follow `cache_bytes`, and are evicted at random](pythons-copies.md)
- [Quick updates race, and a familiar change reserves first](quick-updates-race.md)
- [Recent views](recent-views.md)
- [A nested record carries its own absent and unknown fields](records-carry-their-own-gaps.md)
- [A typed write adds a reference only to what has existed](references-need-a-target.md)
- [A revert is one transaction of undos that merge by field](revert-by-field.md)
- [Decisions are asked for by the round, and answered by the feed](rounds-and-answers-from-the-feed.md)
- [Rounds of the read index, and the other waits within a hop](rounds-of-the-read-index.md)
- [Spare ids live beside the cache file](spare-ids-beside-the-cache.md)
- [Splitting `Tx`, `Session` and `Cache`](splitting-tx-session-and-cache.md)
- [The client's layers](the-clients-layers.md)
- [The leader moves workstations off a slow gateway](the-leader-moves-workstations.md)
- [The load generator's collector has one generation](the-load-generators-collector.md)
- [The price of a guess](the-price-of-a-guess.md)
- [The schedule of the tests](the-schedule-of-the-tests.md)
- [A write says what it was made from](what-a-write-was-made-from.md)
- [What still grew with the cluster](what-grew-with-the-cluster.md)
- [What no node can know](what-no-node-can-know.md)
- [Who cannot know, refuses](who-cannot-know-refuses.md)
- [Workstations that lag](workstations-that-lag.md)

## Earlier

### Commit path

- [Shards without Raft, and a Raft of our own for the sequencer](shards-without-raft.md). Only the sequencer runs Raft, our own. Shards are replicated without it.
- [Detection, avoidance, or both](concurrency-schemes.md). A hybrid of validation and reservations, over either alone.
- [Reservations and their rounds](reservations.md). An update that has lost reserves its objects, and contenders take turns in rounds.
- [Updates that read a hot object](hot-objects.md). First attempts on a hot object reserve too.
- [Deferred numbers](deferred-numbers.md). Writers of a hot object get their commit numbers later, and wait for no round.
- [Graces, and rounds for slow updates](graces-and-slow-rounds.md). Short updates read a hot object with no reservation, and distant ones take a bounded share of its time.
- [Site nodes](site-nodes.md). One reader caches for a distant office, and each workstation keeps its own session for all that it does in its own name.
- [Versions that nobody has seen](unseen-versions.md). Keeps a deferred number or an unseen version from being taken for one that was read.
- [One definition of heat](one-heat.md). One definition of a hot object, in place of four.
- [Round trips: starting on the cache, and overlapping the two durable rounds](round-trips.md). A read starts on the cache, and an update's two durable rounds overlap.
- [Writes in the sequencer's log](writes-in-the-log.md). Small writes ride in the sequencer's log, which saves a durable round.
- [Which round trips need a quorum](refreshes.md). A gateway answers a refresh at once. Only a sync that proves something waits for a quorum.
- [Relaying the feed](feed-relay.md). Nodes relay the log, so that the leader does not send every copy.
- [Sending the ledger's snapshot in pieces](snapshot-transfer.md). The ledger's snapshot travels in pieces.

### Load and threads

- [Overload that fed on itself](overload.md). The first limits on reads and updates, since replaced by the next two entries.
- [One flow control](flow-control.md). Credits, given before bytes move, in place of nine throttles.
- [A turn for large commits](bulk-turns.md). Not built: what it would replace, and what not.
- [Admission: why overload fed itself, and the two limits that stop it](admission.md). Two limits on admission keep overload from feeding itself.
- [Agents and threads](agents.md). A node's parts are agents that exchange messages, so they can run on several threads.
- [A leader that only orders](a-leader-that-only-orders.md). The sequencer and the nodes' sockets leave the core, and two nodes share a connection.
- [Three delays in recovery](quick-fail-over.md). Split votes, cold code, and nodes that queued behind workstations.
- [Slack for the leader, and a review of its redesign](the-leaders-review.md)
- [Slow machines](slow-machines.md). Nodes find the slow among them, and move work away from those.

### Cache and client

- [The client's cache](client-cache.md). A page is one array plus patches, and a read set is checked by its version numbers.
- [Objects where pages do not pay](pages-and-objects.md). Single objects are fetched and cached where whole pages do not pay.
- [What a change costs](differences.md). A change reaches its holders as a difference.
- [Pulled pages, shared pages and compression](pulled-pages.md). A page that changes faster than it is read is fetched with the read index.
- [A review of pulled pages](pulled-pages-review.md). Only a rerun may skip its round trip, and the simulation pulls at random.
- [Busy pages, a plan that starved, and the end of graces](busy-pages.md). Contended writes ride in the log, slow holders stop no writer, and what is still missed.
- [A third of the time for slow updates](a-third-for-slow-updates.md). Distant updates wait outside the order, and no number of them starves a hot object.
- [A table for 500 full caches, and a crowd with old ones](a-table-for-500-caches.md). A scattered object takes 16 bytes, and checks of old caches go two at a time.
- [Three cliffs of the client](three-cliffs.md). Batches larger than the cache, a decoded value beside a scan, and many small watches.
- [Reading ahead](read-ahead.md). The client guesses what a tool will read next, and fetches it ahead.
- [Decoded values in a full cache, and a large cache file](decoded-values.md). Decoded values get room in a full cache only as far as they are read again.
- [One bound on a client's memory](one-bound.md). One bound covers what a client keeps in memory.
- [The cache offline, its file, and watches](offline-and-watches.md). Unverified pages are checked in the background, and a watch has a thread only while it has work.
- [What the cache file may destroy, and what it must report](cache-file-rules.md). Only a file that is empty or has our header is ever replaced, and `close` reports a failed save.
- [Threads that share a view, and calls inside a body](shared-views.md). A view has a lock, so threads may share it, at about 8 ns a read.
- [Sockets that move between threads](sockets-that-move.md). Each agent has an event loop that follows it, so that one thread at a time uses a socket.

### Typed objects

- [A tool changes only objects that it reads whole](typed-rule.md). A write is refused unless the tool reads the whole object. Nothing is merged or invented.
- [Records straight from bytes](record-codec.md). Records are read and written straight from bytes, with no tree between.
- [Field names in each value, or stored once](shapes.md). Field names stay in each value. Storing them once was built and taken out.
- [A reference leads to its own object or nowhere](references.md). An id never comes to name another object.
- [Typed objects, indexes, import and export](developer-features.md). Records are bound to CBOR, an index holds only references, and an import checks everything before it writes.
- [Lists and sets in an export](export-format-3.md). An export says whether an array is a list, a set or neither.
- [Exporting one root or one type, and larger mappings](export-selections-and-mappings.md). A selection keeps its references, CSV guards text with an apostrophe, and scratch mappings double in size.

*The merging of typed writes was replaced after 0.4.0 by [the typed rule](typed-rule.md):*

- [Writes by a tool that sees only part of an object](older-tools.md). An older tool's write was merged with the stored object, element by element.
- [What is written is what is read](faithful-writes.md). The merge allowed for records whose code changes their values.

### Editing sessions, locks and claims

- [A session's roots go by name](roots-go-by-name.md)
- [What an undo and a session's file still refuse](what-an-undo-and-a-session-file-still-refuse.md)
- [Claims and editing sessions](claims-and-editing.md). Claims outlast a connection, and a session keeps its edits until they are saved.
- [Indexes that the database maintains](tables.md). Each commit derives a table's entries from the bytes that it writes.
- [Keeping the writers of a table, and of a sum, apart](writers-of-a-table.md). Only leaves are validated, and what is contested is split.
- [What the slowest transactions of `tool` waited for](the-tail-of-tool.md). The generator's collector, edits that reserved nothing, and a chain of misses.
- [Which new object is the same after a redo](ids-through-a-redo.md). Ids go by position only while the body meets the same things.
- [What a CAD tool was promised](a-cad-tools-checklist.md). Each wish, with its test or figure.
- [Sessions and undo go by entry](clashes-by-entry.md). Sessions and undo compare an index's entries, and not its nodes.
- [Sessions in files, offline edits and alternatives](work-that-lasts.md). Unused ids that a save deletes tell whether a file was saved.
- [A doubt ends when the program asks](a-doubt-ends-when-asked.md). After a save in doubt, a session waits for `resolve()`, and never guesses whether a call is a repeat.
- [Keeping locks and snapshots](locks-and-snapshots.md). The ledger never forgets a lock's holder, and a snapshot that only silent replicas may have is out of reach, not too old.
- [Locks that lapse after a fail-over](lapsed-locks.md). A herd of late clients keeps the locks that nobody else needed.
- [A lock's lease runs from the leader's stamp](leases-run-from-a-stamp.md). A lease runs from a stamp that the client repeats, and not from a heartbeat's arrival.

### Store

- [The store](compaction.md). A small log-structured merge store of our own, in place of RocksDB.
- [A store within fixed bounds](store-bounds.md). The store's heap and open files have fixed bounds.
- [Merges that cost what they change](store-manifest.md). A manifest lists the runs, so that a merge costs what it changes.
- [What a miss reads](index-summaries.md). A miss reads a summary and a part of an index, and not all of it.
- [The goals for 1.5 TB, one by one](size-goals.md). Which are met, and the measured cause of each miss.
- [Calls that timed out in the torture run](calls-that-timed-out-in-torture.md). What each waited for, and what lack of CPU alone does.
- [How the log reaches the disk](log-writes.md). Reused segments, written with `O_DIRECT` and then synced.

### History

- [Where old versions live](versions.md). Old versions began as generations on the heap.
- [History on disk](history.md). Old versions move to disk after a few seconds.
- [History that survives disks, moves and clocks](history-that-survives.md). The history follows its shard to a new disk or node.
- [One horizon, pins in the ledger, and baselines](one-horizon.md). The leader says what every replica keeps.
- [History files: directories, differences and a shared table](history-files.md). Few reads for an old version, and one write fewer for each value.

### Full disks

- [No growth](no-growth.md). A full replica stops its shards from growing, in place of weighing each commit and starving.
- [Unequal disks](unequal-disks.md). Each node keeps to its own limit, and replicas move to nodes with room.

### Clocks

- [Commits are dated by agreement, or not at all](undated-commits.md). A commit is dated only if most clocks agree. Otherwise it is undated.

### Membership and upgrades

- [Founding a database exactly once](founding.md). A database is founded once, and never just because its disks are empty.
- [A node is the process that answers at its address](copied-nodes.md). A node is the process at its address, so a copy of its folder is refused.
- [Rolling upgrades](rolling-upgrades.md). Clients and nodes agree on versions, so that they can be upgraded one at a time.
- [Nodes under systemd and in containers](supervised-nodes.md). A node that halts on purpose has an exit code of its own, so that it is not restarted.
- [Other languages go through a child process](other-languages.md). The bridge, its proof that a program reads an object whole, and what made Python fast.
- [Running a fleet by the manual](fleet-by-the-manual.md). Each promise to operators, tried from the archives, and what failed.
- [Seeing who waits](seeing-the-fleet.md). Workstations count for themselves, and the page reads objects with the browser's rights.
- [New addresses, and renewal in place](new-addresses-and-renewal.md). An operator introduces moved nodes to one another, and certificates keep their keys.

### Backup and promotion

- [A backup in parts](backup-in-parts.md). Machines share only a commit number, and the target keeps each shard's progress.
- [Baselines in backups](baselines-in-backups.md). Each is an increment, at which all parts of a restore wait.
- [A parallel import that resumes](parallel-import.md). Names are joined by sorting, and all ids are known before anything is written.
- [Rebuilds, absences and idle shards](rebuilds-and-idle-shards.md). Several shards are copied at once, and a node that returns gets its old ones back.
- [Backup, restore and salvage](backup.md). One logical format serves backup, restore and salvage.
- [A restored database serves nobody until it is promoted](promotion.md). A restored database is a rehearsal until an operator promotes it.
- [A promotion retires the original](retiring-the-original.md). Every node of the original is retired or declared gone. Silence is not consent.

### Security

- [TLS and connections](connections.md). BoringSSL, or the JDK's TLS where that does not load, with handshakes on threads of their own.
- [Bounding clients' totals, and revoking nodes](bounds-and-revocation.md). Clients' totals are bounded, and a node's certificate can be revoked.

### Code

- [Packages, names and dead code](packages-and-names.md). What was split and renamed, and the circles and large files that remain.
