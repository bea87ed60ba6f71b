# Bugs

An entry tells how things stood when it was written. [The known issues](../../docs/known-issues.md) are the ones that are open today.

## Of 0.8.0

- [A backup of an old commit lacked baselines](a-backup-of-an-old-commit-lacked-baselines.md)
- [A baseline got the serial of a lost one](a-baseline-got-a-lost-serial.md)
- [A cache file kept a lost commit after the workstation had used the new site](a-cache-file-kept-a-lost-commit.md)
- [In an outage, a change waited and then showed a key that queries miss](a-change-was-unchecked-in-an-outage.md)
- [A closed working directory stopped a restore, and named no remedy](a-closed-directory-stopped-a-restore.md)
- [A column of a query followed a planted reference](a-column-followed-a-planted-reference.md)
- [`update` and `revert` stored what no class reads](a-command-stored-what-no-class-reads.md)
- [A commit kept its own parts out of the staging area](a-commit-kept-its-own-parts-out.md)
- [A copied ship got duplicates of its catalogue's articles](a-copied-ship-duplicated-its-catalogue.md)
- [A copy joined two keys of a map](a-copy-joined-two-keys-of-a-map.md)
- [A copy's merge counted as shown](a-copys-merge-counted-as-shown.md)
- [A discard missed a redone edit](a-discard-missed-a-redone-edit.md)
- [A disk that was full from the start stopped its shards](a-disk-that-was-full-from-the-start.md)
- [A drag waited for the object that it referred to](a-drag-waited-for-what-it-referred-to.md)
- [A grant from before `upgrade finish` went missing](a-grant-from-before-the-upgrade-went-missing.md)
- [A group could not read the log after a restore](a-group-lost-the-log-after-a-restore.md)
- [A group read the message of a commit that also changed a root](a-group-read-the-message-of-a-commit-to-a-root.md)
- [A group saw the names of other ships, and open views kept withdrawn data](a-group-saw-the-names-of-other-ships.md)
- [A group could undo a step of a copy](a-group-undid-a-step-of-a-copy.md)
- [A group used up the firm's room for locks](a-group-used-up-the-room-for-locks.md)
- [A cache that a group had filled erased other ships' roots](a-groups-cache-erased-other-ships-roots.md)
- [A group's export had half an import](a-groups-export-had-half-an-import.md)
- [A commit that was larger than the share took later commits along](a-heavy-commit-took-later-ones-along.md)
- [A group cannot save its edit of a lost area that is back](a-hidden-area-shut-a-groups-file.md)
- [A large value in a full cache was decoded at every read](a-hot-value-was-decoded-at-every-read.md)
- [A kept conflict left a sum wrong](a-kept-conflict-left-a-sum-wrong.md)
- [A large undo shows half a state](a-large-undo-shows-half-a-state.md)
- [A large undo stopped half done at a claimed set](a-large-undo-stopped-at-a-claimed-set.md)
- [A late grant left a new object in another ship](a-late-grant-left-an-object-in-another-ship.md)
- [A load's notice stayed for ever](a-loads-notice-stayed-for-ever.md)
- [A long client name waited for the timeout](a-long-client-name-waited-for-the-timeout.md)
- [A map with lists for keys refused its first set](a-map-refused-its-first-set.md)
- [A merge asked about a field that a modify had left alone](a-merge-asked-about-a-field-that-a-modify-left.md)
- [A merge dropped a modify that equalled an undisplayed change](a-merge-dropped-an-equal-modify.md)
- [Any message could pass a commit off as undone](a-message-passed-a-commit-off-as-undone.md)
- [A mirror confirmed what a restart lost](a-mirror-confirmed-what-a-restart-lost.md)
- [A modify replaced its own transaction's write of bytes](a-modify-replaced-a-write-of-bytes.md)
- [A moment without file descriptors ended a node](a-moment-without-descriptors-ended-a-node.md)
- [A moment without room dropped all history](a-moment-without-room-dropped-the-history.md)
- [A group's member ended the claims of an engineer with the same name](a-namesake-in-a-group-ended-a-claim.md)
- [A program with a new key could not commit](a-new-key-could-not-commit.md)
- [A pan left no offline picture](a-pan-left-no-offline-picture.md)
- [A plain backup finished an older one](a-plain-backup-finished-an-older-one.md)
- [Each plain put clashed after a restore or a take-over](a-plain-put-clashed-after-a-restore.md)
- [A plain put replaced what it had not read](a-plain-put-replaced-what-it-had-not-read.md)
- [A promotion numbered backwards](a-promotion-numbered-backwards.md)
- [A put dropped a change to a shared array](a-put-dropped-a-change-to-a-shared-array.md)
- [A query let a stale put through](a-query-let-a-stale-put-through.md)
- [A quick update raced up to 32 times](a-quick-update-raced-32-times.md)
- [A recent edit is refused in an outage](a-recent-edit-is-refused-in-an-outage.md)
- [A redo lost a removal when a key changed](a-redo-lost-a-removal-when-a-key-changed.md)
- [A redraw called a live object missing](a-redraw-called-a-live-object-missing.md)
- [A redraw went behind what the session had told](a-redraw-went-behind-what-the-session-told.md)
- [A passing refusal starved an update beside a hot object](a-refusal-starved-an-update.md)
- [A refused step of a drag stalled the viewer](a-refused-drag-step-stalled-the-viewer.md)
- [A renewal took silence for "no node is left out"](a-renewal-took-silence-for-all-nodes.md)
- [A shard that was opened again could repeat a lost one's ids](a-reopened-shard-repeated-ids.md)
- [A repeated revert took back a colleague's work](a-repeated-revert-undid-a-colleague.md)
- [The rerun of a read lost its snapshot, and failed](a-rerun-of-a-read-lost-its-snapshot.md)
- [A restarted rehearsal forgot the names that its original had revoked](a-restarted-rehearsal-forgot-revoked-names.md)
- [A restore numbered backwards](a-restore-numbered-backwards.md)
- [A restore or a take-over brought back a withdrawn right](a-restore-or-take-over-revived-a-right.md)
- [A restore took in what was not in its backup](a-restore-took-in-what-was-not-in-its-backup.md)
- [A restore under another authority forgot the revoked names](a-restore-under-another-authority-forgot-revoked-names.md)
- [A revert brought back a value that had been undone](a-revert-brought-an-undone-value-back.md)
- [A revert left references dangling](a-revert-left-references-dangling.md)
- [A revert stopped at a tidied object, and at an imported list](a-revert-saw-conflicts-that-were-none.md)
- [A revert took back a later change that ended on the same value](a-revert-undid-an-equal-change.md)
- [A revoked admin can command a node that is cut off](a-revoked-admin-commands-a-cut-off-node.md)
- [A revoked leader hid a rollback from the mirrors](a-revoked-leader-hid-a-rollback.md)
- [A right that was granted again went missing](a-right-that-was-granted-again-went-missing.md)
- [A rolled-back site served on if it lacked one change of voters](a-rolled-back-site-hid-behind-a-change-of-voters.md)
- [A rolled-back site overwrote its mirrors, and confirmed commits that they lacked](a-rolled-back-site-overwrote-its-mirrors.md)
- [A salvage followed the abandoned history](a-salvage-followed-the-abandoned-history.md)
- [A salvage takes a deposed leader for a fork](a-salvage-takes-a-deposed-leader-for-a-fork.md)
- [A save said that it wrote nothing](a-save-said-that-it-wrote-nothing.md)
- [A second promotion took away rights that nobody had withdrawn](a-second-promotion-took-rights-away.md)
- [A session's retries were all cut short](a-sessions-retries-were-all-cut-short.md)
- [A shard rested on one disk after a take-over](a-shard-rested-on-one-disk-after-a-take-over.md)
- [A sheet's value locked an object with a `float`](a-sheet-locked-an-object-with-a-float.md)
- [A sheet stored the values of an abandoned database](a-sheet-stored-an-abandoned-databases-values.md)
- [A silent second site held up every program's start](a-silent-site-held-up-every-start.md)
- [A slow holder made the cluster give up its history](a-slow-holder-lost-the-history.md)
- [A slow reader hid behind a slow change](a-slow-reader-hid-behind-a-slow-change.md)
- [A snapshot fetched changed objects many times over](a-snapshot-fetched-changed-objects-many-times.md)
- [A stack of undos got slower with each one](a-stack-of-undos-got-slower-with-each.md)
- [A large undo that had stopped could never end](a-stopped-undo-lost-its-history.md)
- [A sum's 1,000 notes lost an addition twice, and refused good undos](a-sums-notes-ran-out.md)
- [A switch-over lost claims, and accepted mirrors that could not serve](a-switch-over-lost-claims.md)
- [A switch-over that was cut short left no site that could serve](a-switch-over-that-was-cut-short.md)
- [A switch-over was refused while `status` was healthy](a-switch-over-was-refused-while-status-was-healthy.md)
- [A take-over forgot whom to keep out](a-take-over-forgot-whom-to-keep-out.md)
- [After a long outage, a take-over needed the mirror that was down](a-take-over-needed-the-mirror-that-was-down.md)
- [A right that was granted in a rehearsal went live unasked](a-trial-grant-went-live.md)
- [A watch fell silent when a right was taken away](a-watch-fell-silent-at-a-withdrawal.md)
- [A watch fetched its tables' definitions one by one](a-watch-fetched-its-tables-one-by-one.md)
- [A withdrawn right returned in a promotion](a-withdrawn-right-returned-in-a-promotion.md)
- [`addIndex` wrote with the square of the table's size](add-index-wrote-quadratically.md)
- [A disk that ran short dropped all of its history at once](all-history-went-at-once.md)
- [All mirrors gave up their state for values that were dropped](all-mirrors-gave-up-their-state-for-dropped-values.md)
- [Three kinds of allowed work in areas are still refused](allowed-work-in-areas-is-refused.md)
- [An abandoned take-over halted the main site](an-abandoned-take-over-halted-the-main-site.md)
- [A column that the user added to a sheet erased a field](an-added-column-erased-a-field.md)
- [An interrupted query left half a sheet, and `update` stored its cut number](an-interrupted-query-left-half-a-sheet.md)
- [An offline edit added a member of another type](an-offline-edit-added-a-stranger.md)
- [An offline edit's display called a live object missing](an-offline-edit-called-a-live-object-missing.md)
- [An undo filled the heap with old leaves](an-undo-filled-the-heap-with-old-leaves.md)
- [An undo over a busy index took 50 s from afar](an-undo-of-a-busy-index-was-slow-from-afar.md)
- [The undo of an addition read the whole later log](an-undo-of-an-addition-read-the-whole-log.md)
- [An undo took back a commit that a revert had taken back](an-undo-took-back-a-reverted-commit.md)
- [An undo took back a root or an entry that a colleague had set again](an-undo-took-back-an-entry-that-was-set-again.md)
- [An update that found its work done was hidden from the next view](an-update-that-found-its-work-done-was-hidden.md)
- [The undo of a revert left out what had cancelled out](cancelled-changes-returned-on-another-value.md)
- [Commits of new objects slowed down with a cache file](commits-slowed-down-with-a-cache-file.md)
- [A copy followed a group's reference to another ship](copy-followed-a-planted-reference.md)
- [Python's `create_all` put other types into a table](create-all-puts-strangers-in-a-table.md)
- [A group's denied copies opened shards](denied-copy-opened-shards.md)
- [An export followed a group's reference to another ship](export-followed-a-planted-reference.md)
- [Failed redials put an election off for ever](failed-redials-put-an-election-off.md)
- [`follow` inside an update threw `ClassCastException`](follow-inside-an-update-threw-a-class-cast.md)
- ["Full" had two meanings](full-had-two-meanings.md)
- [A group could not duplicate an object that refers outside](group-could-not-copy-a-reference.md)
- [A group's session file did not open after a restart](groups-session-file-did-not-open-after-a-restart.md)
- [An import showed alternatives to the group](import-showed-alternatives-to-the-group.md)
- [After a restore, a kept edit returned in another area](kept-edit-returned-in-another-area.md)
- [The loaders of one table took turns](loaders-of-one-table-took-turns.md)
- [A group's locks and claims outlasted its right](locks-and-claims-outlasted-a-withdrawal.md)
- [New mirrors that had crashed all copied at once](new-mirrors-all-copied-at-once.md)
- [A node on a new disk hid the areas](new-node-hid-the-areas.md)
- [Offline edits went by stale areas](offline-edits-went-by-stale-areas.md)
- [An offline object went to the area that was open last](offline-object-went-to-the-last-area.md)
- [One failed look at a file erased a node](one-failed-look-erased-a-node.md)
- [Bugs at the limits](open-at-the-limits.md)
- [Open transactions began in a burst on a full link](open-transactions-began-in-a-burst.md)
- [Ordinary sheets were refused, or for a false reason](ordinary-sheets-were-refused.md)
- [A `Document`'s put swapped a set for a list inside an element](put-swaps-a-set-inside-a-list.md)
- [Python added a time that it showed as equal to another](python-added-a-time-that-showed-as-equal.md)
- [Python left entries out of a set or a dict](python-hides-entries-of-a-map.md)
- [Python's `put(ref, old, new)` stored a combination that its class alters](python-put-by-field-stores-what-its-class-alters.md)
- [Python's `put(ref, old, new)` touched fields that did not differ](python-put-by-field-touches-unchanged-fields.md)
- [Python's queries missed a time that Java had stored](python-query-misses-a-java-time.md)
- [Python read one subtype as another](python-reads-one-subtype-as-another.md)
- [Python scanned all members with the same time](python-scanned-all-members-with-one-time.md)
- [Two Python threads of one transaction lost a `modify`](python-threads-lose-a-modify.md)
- [Python wrote a put in which nothing differed](python-wrote-a-put-of-no-change.md)
- [Python's index missed an equal time that Java had stored](pythons-index-missed-an-equal-time.md)
- [A query missed members that read as a `@Fallback`, or as a large double](query-misses-a-fallback.md)
- [A followed query showed a key that queries miss](query-misses-a-key-that-its-record-alters.md)
- [A promotion or a take-over repeated the wrong withdrawals](repeated-withdrawals-went-wrong.md)
- [A resumed import ignored its area](resumed-import-ignored-its-area.md)
- [An edit stored an object under its own root in the shared area](root-in-an-edit-leaked-its-object.md)
- [Slow mirrors ran out of memory](slow-mirrors-ran-out-of-memory.md)
- [`status` understated the history after a drop for room](status-understated-the-history.md)
- [The torture checker excused more than deferred reads](the-checker-excused-more-than-deferred-reads.md)
- [The commit time hid contention](the-commit-time-hid-contention.md)
- [The mirror with the least room copied first](the-first-mirror-had-the-least-room.md)
- [The history exceeded its share](the-history-exceeded-its-share.md)
- [The leadership went to an unfit node](the-leadership-went-to-an-unfit-node.md)
- [The log denied what the history had dropped](the-log-denied-what-the-history-lost.md)
- [A start trusted the log's last bytes too far](the-log-trusted-bytes-that-it-had-not-stored.md)
- [The object page disagreed with `get` and `query`](the-object-page-disagreed-with-get-and-query.md)
- [The offline picture was given up before the next was whole](the-picture-was-given-up-too-soon.md)
- [The second site confirmed a commit that a restore had lost](the-second-site-confirmed-what-a-restore-had-lost.md)
- [The simulation closed a crashed client from outside its threads](the-simulation-closed-a-crashed-client-from-outside.md)
- [The version of a large object fetched its value](the-version-of-a-large-object-fetched-its-value.md)
- [Two event loops got one thread, and the tests hung](two-event-loops-got-one-thread.md)
- [Two new nodes got one number](two-new-nodes-got-one-number.md)
- [Two undos of dropped commits blocked a revert](two-old-undos-blocked-a-revert.md)
- [`update` ignored a cell that was typed back](update-ignored-a-cell-that-was-typed-back.md)
- [`update` stored a rounding to twelve digits](update-stored-a-rounding-to-twelve-digits.md)
- [`update` stored text that a spreadsheet had mangled](update-stored-what-a-spreadsheet-had-mangled.md)
- [`update` took a near number for an untouched cell](update-took-a-near-number-for-an-untouched-cell.md)
- [Withdrawing one area stranded the edits of another](withdrawal-stranded-another-areas-edits.md)
- [Workstations piled onto the node that listened first](workstations-piled-onto-the-first-node.md)

## Of 0.7.0

- [A baseline of lost history lingered](a-baseline-of-lost-history-lingered.md)
- [A held `Ref` outlived its id](a-held-ref-outlived-its-id.md)
- [A replica that had to copy could not give back the only copy of a version](a-leaver-had-the-only-copy.md)
- [A mass deletion took later history with it](a-mass-deletion-took-later-history-with-it.md)
- [An update's rerun fetched its objects one by one](a-rerun-fetched-its-objects-one-by-one.md)
- [A reset during a dial muted a node, and other jobs could have died the same way](a-reset-during-a-dial-muted-a-node.md)
- [A slow disk hid behind an overload](a-slow-disk-hid-behind-an-overload.md)
- [A take-over after a long outage lost the history](a-take-over-lost-the-history.md)
- [A take-over trusted an old disk](a-take-over-trusted-an-old-disk.md)
- [A site node with little memory made threads take turns](a-tiny-site-node-made-threads-take-turns.md)
- [An overwrite brought a deleted object back](an-overwrite-revived-a-deleted-object.md)
- [Bursts onto full links and disks](bursts-onto-full-links-and-disks.md)
- [Every replica gave up a version that another had](every-replica-gave-up-a-version.md)
- [Leaked connections shut the operator out](leaked-connections-shut-the-operator-out.md)
- [Mirrors halted beside a main site that was rolled back](mirrors-halted-beside-a-rolled-back-site.md)
- [More ways past a display](more-ways-past-a-display.md)
- [Moves misjudged the size of a copy](moves-misjudged-the-size-of-a-copy.md)
- [A commit over very slow links, and six small faults](slow-links-and-misleading-refusals.md)
- [Small faults of the set-up, the archives and the object page](small-faults-of-set-up-and-pages.md)
- [Three small faults of the codec](small-faults-of-the-codec.md)
- [`status` blamed a node for its own slow start](status-blamed-a-node-for-its-own-start.md)
- [The torture checker demanded an order that is not promised](the-checker-ordered-a-discarded-attempt.md)

## Of 0.6.0

### History, store and nodes

- [A voter with a lucky fsync stood against its own candidate](a-voter-stood-against-its-candidate.md)
- [A shard's size counts replaced versions (an attempt, undone)](a-shards-size-counts-replaced-versions.md)
- [Starved nodes collapsed](starved-nodes-collapsed.md)
- [Staged writes buried a follower's feed](staged-writes-buried-a-feed.md)
- [A move waited for ever for room for baselines](a-move-waited-for-room-for-baselines.md)
- [A dead shard held other cache checks](a-dead-shard-held-other-cache-checks.md)
- [A drain gave up a baseline's last sound copy](a-drain-gave-up-the-last-sound-baseline.md)
- [A dropped baseline came back](a-dropped-baseline-came-back.md)
- [A dropped shard kept snapshots changing](a-dropped-shard-kept-snapshots-changing.md)
- [A flipped bit hid objects of the past](a-flipped-bit-hid-objects-of-the-past.md)
- [A full disk erased a baseline](a-full-disk-erased-a-baseline.md)
- [A full folder stopped a node](a-full-folder-stopped-a-node.md)
- [A full replica disowned the last copy of a baseline](a-full-leaver-disowned-the-last-baseline.md)
- [A halted node never exited](a-halted-node-never-exited.md)
- [An object that every commit changed ceased to count as hot](a-hot-object-on-a-busy-page-cooled.md)
- [A hung disk under the cache file froze its client](a-hung-cache-disk-froze-its-client.md)
- [A lapsed lock on a sum came back after a colleague's change](a-lapsed-lock-on-a-sum-came-back.md)
- [A dial that was answered late reordered a peer's messages](a-late-dial-reordered-peers-messages.md)
- [A lost or unwritable note hid an own commit](a-lost-note-hid-an-own-commit.md)
- [A node miscounted its own files](a-node-miscounted-its-own-files.md)
- [A passing read error erased history](a-passing-read-error-erased-history.md)
- [A past view fetched a page of meshes](a-past-view-fetched-a-page-of-meshes.md)
- [A distant update held a reservation for four times its limit](a-quick-holder-had-four-times-its-limit.md)
- [A reader unpinned a backup in parts](a-reader-unpinned-a-backup.md)
- [A node under rebuild was said to slow writers](a-rebuilt-node-was-said-to-slow-writers.md)
- [A refilling node ran out of heap](a-refill-ran-out-of-heap.md)
- [A refused request ended everybody's lapsed locks](a-refused-request-ended-lapsed-locks.md)
- [Credentials from a rehearsal's folder refused the live nodes](a-rehearsals-credentials-refused-live-nodes.md)
- [A repair left a baseline damaged](a-repair-left-a-baseline-damaged.md)
- [A restart forgot who filled the disk](a-restart-forgot-who-filled-the-disk.md)
- [A restarted node never caught up](a-restarted-node-never-caught-up.md)
- [A crash after the first commit to a restored database hid that commit](a-restore-and-a-crash-hid-an-own-commit.md)
- [A returning node erased the last copy of the history](a-returning-node-erased-the-last-history.md)
- [A revoked name read a rehearsal](a-revoked-name-read-a-rehearsal.md)
- [A revoked node showed its status to a revoked name](a-revoked-node-showed-its-status.md)
- [A short run left a large cache file unreadable offline](a-short-run-spoilt-a-large-cache-file.md)
- [A sleeping laptop lost its snapshot](a-sleeping-laptop-lost-its-snapshot.md)
- [A snapshot returned before its pin was logged](a-snapshot-returned-before-its-pin.md)
- [A stopping leader waited for peers that had stopped](a-stopping-leader-waited-for-stopped-peers.md)
- [One of five equally throttled nodes called itself slow](a-throttled-node-blamed-itself.md)
- [A watch of an index with a large root was silent](a-watch-of-a-large-root-was-silent.md)
- [A client of 0.5.0 locked an alternative's owner out](an-old-client-locked-an-owner-out.md)
- [An overdrawn disk kept a snapshot in memory alone](an-overdrawn-disk-kept-a-snapshot-in-memory.md)
- [Baselines held data that they never showed](baselines-held-data-they-never-showed.md)
- [`connect` never reached the one live address](connect-never-reached-the-one-live-address.md)
- [Deletions that added data used up a full node's budget](deletions-that-added-used-up-the-budget.md)
- [Dropping a baseline put the others at risk](dropping-a-baseline-risked-the-others.md)
- [Fault tests that had come to ask less](fault-tests-that-had-come-to-ask-less.md)
- [`find` chose between twins](find-chose-between-twins.md)
- [Full disks dropped history without notice](full-disks-dropped-history-without-notice.md)
- [`--keep-changes` did not cover a dropped baseline](keep-changes-refused-a-dropped-baseline.md)
- [Leftovers kept a full node from starting](leftovers-kept-a-full-node-from-starting.md)
- [One node's maintenance held up the others](maintenance-held-up-other-nodes.md)
- [Nodes fetched history without a fault, and `oldest()` was wrong](nodes-fetched-history-without-a-fault.md)
- [A client's own commit ended its lapsed locks](own-commit-ended-a-lapsed-lock.md)
- [Promises that the manual left out](promises-that-the-manual-left-out.md)
- [A second restore left a revoked cache](second-restore-left-a-revoked-cache.md)
- [Setting a zone ended a node's maintenance](setting-a-zone-ended-maintenance.md)
- [Slow disks failed every fetch](slow-disks-failed-every-fetch.md)
- [Starved nodes in the simulation](starved-nodes-in-the-simulation.md)
- [Tests could be skipped silently](tests-that-skipped-silently.md)
- [The audit excused more than is promised](the-audits-excuses.md)
- [The simulation's check of clocks counted a node that had left](the-clock-check-counted-a-node-that-had-left.md)
- [The floor did not wait for a replica that was far behind](the-floor-did-not-wait-for-a-lagging-replica.md)
- [No test upgraded from a real release](the-upgrade-from-a-real-release.md)
- [The version of a structure missed its parts](the-version-of-a-structure-missed-its-parts.md)
- [Thinly spread waste used up a full node's budget](thin-waste-used-up-the-budget.md)
- [Two outages erased a baseline and the history](two-outages-erased-a-baseline.md)
- [Two restores of one backup could share ids](two-restores-shared-ids.md)
- [Verdicts on the failure model](verdicts-on-the-failure-model.md)

### Caches, sites and contention

- [Late calls wait for a carrier thread](late-calls-wait-for-a-carrier.md)
- [`close` threw when another thread closed the client](close-threw-beside-another-close.md)
- [A referral made a distant reader miss its round](a-referral-made-a-distant-reader-miss-its-round.md)
- [A scattered batch fetched its pages many times](a-scattered-batch-fetched-its-pages-many-times.md)
- [`close` and `connect` outlasted their timeout on a slow disk](close-outlasted-its-timeout.md)
- [An offline view hid a commit that had been in doubt](a-resolved-commit-was-missing-from-the-note.md)
- [A long transfer on a clogged link ended a live client's locks](a-clogged-link-ended-locks.md)
- [A jump in the round trip ends a live client's lock](a-jump-in-the-round-trip-ends-a-lock.md)
- [A cut-off client committed the rerun of a `read`](a-cut-off-rerun-committed.md)
- [A crash left a large cache file unreadable offline](a-crash-spoilt-a-large-cache-file.md)
- [A hot object's change waited for two long readers in turn](a-change-waited-for-two-long-readers.md)
- [A batch fetched its pages again and again](a-batch-fetched-its-pages-again-and-again.md)
- [A network stall was taken for a queue](a-stall-taken-for-a-queue.md)
- [Another thread's commit left a gap in a save](another-threads-commit-left-a-gap-in-a-save.md)
- [An update waited past its timeout](an-update-waited-past-its-timeout.md)
- [A view fetched the same objects for each read](a-view-fetched-for-each-read.md)
- [A brief agreement ended the leader's wait for clocks](a-brief-agreement-ended-the-wait-for-clocks.md)
- [A crash hid an own commit from the offline view](a-crash-hid-an-own-commit-offline.md)
- [A crash just after a commit left nothing readable offline](a-crash-left-nothing-readable-offline.md)
- [A dead shard held an office's other reads](a-dead-shard-held-an-offices-other-reads.md)
- [A site node's hung disk held its office](a-hung-disk-held-an-office.md)
- [A lagging site node kept a reservation](a-lagging-site-node-kept-a-reservation.md)
- [A miss waited for a lagging site node](a-miss-waited-for-a-lagging-site-node.md)
- [A site node stopped accepting workstations for good](a-site-node-stopped-accepting.md)
- [A site node with a hung disk did not stop](a-site-node-with-a-hung-disk-did-not-stop.md)
- [A site node's slow disk held its office](a-slow-disk-held-an-office.md)
- [An idle laptop behind a site node stayed old](an-idle-laptop-behind-a-site-stayed-old.md)
- [An office left a sound site node](an-office-left-a-sound-site-node.md)
- [Distant writers of a hot object queued for many rounds](distant-writers-queued-for-rounds.md)
- [Prefetched meshes killed a site node](prefetched-meshes-killed-a-site-node.md)
- [Updates that queued for one object timed out as if the cluster were silent](queued-updates-timed-out-as-unavailable.md)
- [A reader's update spun on a hot object](readers-update-spun-on-a-hot-object.md)
- [Two ways in which what was read stays unreadable offline](what-stays-unreadable-offline.md)

### Typed objects

- [A merge hid a lost field behind a shared one](a-merge-hid-a-lost-field-behind-a-shared-one.md)
- [A copy in a list hid that a record had lost its unknown fields](a-copy-in-a-list-hid-a-lost-field.md)
- [A deeper record lost its unknown fields](a-deeper-record-lost-its-unknown-fields.md)
- [A default was stored though nobody set it](a-default-was-stored-though-nobody-set-it.md)
- [A query missed members that had its default](a-query-missed-its-own-default.md)
- [A tree of records could not lose a child](a-tree-of-records-could-not-lose-a-child.md)
- [An indexed reference with a default was refused](default-reference-was-refused.md)
- [An object with 17-digit numbers could not be edited](imported-long-digits.md)
- [A nested default was stored unasked](nested-default-is-stored-unasked.md)
- [A new element lost the value of its factory](new-element-loses-its-factory-value.md)
- [A rebuilt nested record lost a newer tool's fields](rebuilt-record-loses-unknown-fields.md)
- [A stored nested field moved to a neighbour](stored-nested-field-moves-to-a-neighbour.md)
- [A write changed numbers that the program had not touched](stored-numbers-change-in-a-write.md)
- [Two open bugs of old sets without `@Unordered`](unmarked-old-sets.md)

### Tables and indexes

- [A new candidate made a query unavailable offline](a-new-candidate-was-missing-offline.md)
- [Two errors named the wrong cause](two-errors-named-the-wrong-cause.md)
- [Python indexed a key that its class changes](python-indexed-a-key-that-its-class-changes.md)
- [`keelson check` ran out of heap](check-ran-out-of-heap.md)
- [A table took a record of another type (partly open)](a-table-took-a-record-of-another-type.md)
- [A query rested on all its candidates](a-query-rested-on-all-its-candidates.md)
- [A constructor changes a key (open)](a-constructor-changes-a-key.md)
- [A copy hid that a record had lost its unknown fields](a-copy-hid-a-records-lost-fields.md)
- [A discard barred the object of a file's copy](a-discard-barred-a-copys-object.md)
- [A held reference came to mean the object of a file's copy](a-held-reference-meant-a-copys-object.md)
- [A long absence lost the last copy of some versions](a-long-absence-lost-the-last-copy-of-some-versions.md)
- [An absent field escaped its index](absent-field-escaped-its-index.md)
- [`addIndex` failed open transactions](add-index-failed-open-transactions.md)
- [addIndex ran out of heap](add-index-ran-out-of-heap.md)
- [An old client spoiled a typed index](an-old-client-spoiled-a-typed-index.md)
- [An index of 0.5.0 missed members](an-old-index-missed-members.md)
- [A box with UnknownFields was refused](box-with-unknown-fields-was-refused.md)
- [Boxes met by rounding](boxes-met-by-rounding.md)
- [addIndex and copy went on in a restored database](bulk-work-went-on-in-a-restore.md)
- [A composite key mixed the elements of a list](composite-key-mixed-elements.md)
- [copy refused long names](copy-refused-long-names.md)
- [A constructor that copies its records was refused](copying-constructor-is-refused.md)
- [distinct() repeated members](distinct-repeated-members.md)
- [dropIndex deleted the leaves of a restored index](drop-index-gutted-a-restored-index.md)
- [A failed addIndex dropped a colleague's index](failed-add-index-dropped-a-colleagues.md)
- [A followed query compared versions across histories](follow-compared-versions-across-histories.md)
- [A followed query ended below the watch limit](follow-ended-below-the-watch-limit.md)
- [A followed query missed a changed root](follow-missed-a-changed-root.md)
- [An imported number escaped its key](imported-number-escaped-its-key.md)
- [An offline query lost its index](offline-query-lost-its-index.md)
- [A prefetch stopped at a table](prefetch-stopped-at-a-table.md)
- [A query over a written member's keys was quadratic](query-of-a-written-member-was-quadratic.md)
- [A query used an index of another type](query-used-an-index-of-another-type.md)
- [A stream lost a member that was deleted later](stream-lost-a-deleted-member.md)
- [Subtypes shared the first one's order](subtypes-shared-the-first-ones-order.md)
- [A sum became a member of a table](sum-became-a-member.md)
- [Two discards tripped over one table](two-discards-tripped-over-a-table.md)
- [A used member could not change tables](used-member-could-not-change-tables.md)
- [A widened index was passed over](widened-index-was-passed-over.md)

### Editing sessions

- [A lost base looked like a deletion](a-lost-base-looked-like-a-deletion.md)
- [No rule for ids suits every body](no-rule-for-ids-suits-every-body.md)
- [A saved copy left a stale base, and a merge dropped an edit](a-saved-copy-left-a-stale-base.md)
- [A shard that was empty in the backup cost a session its ids and its save](an-empty-shard-lost-a-sessions-ids.md)
- [A redo kept ids that 0.5.0 gave up](a-redo-kept-ids-that-0.5.0-gave-up.md)
- [A forgotten sight counted as one from after a restore](a-forgotten-sight-outlived-a-restore.md)
- [A later edit saved dangling ids in plain bytes](a-later-edit-saved-dangling-ids.md)
- [A session in memory could not be saved after a restore](a-session-in-memory-died-in-a-restore.md)
- [Plain bytes barred a whole session file after a restore](plain-bytes-barred-a-whole-file.md)
- [A read of an index's version could not be kept](a-read-of-an-index-could-not-be-kept.md)
- [A merge was given a guessed base](a-merge-was-given-a-guessed-base.md)
- [A merge or the body of a save used a taken id](a-merge-or-a-save-used-a-taken-id.md)
- [A later edit held an id that a redo gave another meaning](a-later-edit-held-a-redone-id.md)
- [A clash lacked its author](a-clash-lacked-its-author.md)
- [A file that was replaced during a write lost the edit](a-file-replaced-during-a-write-lost-the-edit.md)
- [A redo went by a catalogue reference](a-redo-went-by-a-catalogue-reference.md)
- [A redo went by a serial number](a-redo-went-by-a-serial-number.md)
- [A reopened session read nothing offline](a-reopened-session-read-nothing-offline.md)
- [A merge after a restore reverted a colleague's field](a-restored-merge-reverted-a-field.md)
- [A save missed a change to a query after `keepMine`](a-save-missed-a-change-after-keep-mine.md)
- [A save that changed nothing left no seal](a-save-that-changed-nothing-left-no-seal.md)
- [An edit saved a total that rested on a copy's addition](a-saved-addition-left-a-stale-total.md)
- [A saved copy barred the later edits of its run](a-saved-copy-barred-later-edits.md)
- [A session's file could not be saved after a restore](a-session-file-died-in-a-restore.md)
- [A session's file died with its epoch](a-session-file-died-with-its-epoch.md)
- [A session's file needed a folder that can be synced](a-session-file-needed-a-folder-sync.md)
- [A large box query in an edit missed a colleague's change](box-query-in-an-edit-missed-a-newcomer.md)
- [Copying a lock file ended the lock](copying-a-lock-file-ended-the-lock.md)
- [A display found members of later edits](display-found-members-of-later-edits.md)
- [A display went back to an older state](display-might-go-back.md)
- [A display showed an edit that then failed](display-showed-an-edit-that-failed.md)
- [Edits that drained an index filled their heap](draining-an-index-filled-the-heap.md)
- [A dropped table or index was missing from the clashes](dropped-table-was-no-clash.md)
- [Forgetting what was displayed hid a clash](forgetting-hid-a-clash.md)
- [`keepMine` brought back a root that a colleague had removed](keep-mine-brought-back-a-removed-root.md)
- [`keepMine` left the clash of a dropped index](keep-mine-left-the-clash-of-a-dropped-index.md)
- [Keeping a taken id redirected a committed reference](keep-mine-redirected-a-committed-reference.md)
- [Keeping a taken id redirected a reference from the display](keep-mine-redirected-a-displayed-reference.md)
- [`keepMine` reverted a root that the session never set](keep-mine-reverted-a-root-it-never-set.md)
- [`keepMine` undid a colleague's other roots](keep-mine-undid-colleagues-roots.md)
- [A merge's base was older than what the edit had read](merge-base-was-older-than-what-was-read.md)
- [A merge brought a member back outside its table](merge-revived-a-member-outside-its-table.md)
- [A nested read in an edit clashed by leaf](nested-read-clashed-by-leaf.md)
- [An offline display called a deleted object unavailable](offline-display-of-a-scrapped-object.md)
- [A query clashed though its result stood](query-clashed-though-its-result-stood.md)
- [A redo handed an id to another object](redo-handed-an-id-to-another-object.md)
- [The redo of an edit that writes a hot object was refused again and again](redo-of-a-hot-write-was-refused.md)
- [A redo stopped at a duplicate key that a later edit had changed](redo-stopped-at-a-mended-duplicate.md)
- [Merging a restored alternative deleted a colleague's roots](restored-merge-deleted-roots.md)
- [A save committed on a query of a dropped index](save-committed-a-query-of-a-dropped-index.md)
- [Discarding saved edits newest first hid a stale read](saved-edits-discarded-newest-first.md)
- [A save clashed again and again until its object was called hot](saves-clashed-until-the-plan-was-hot.md)
- [Seals took room from a save, and copies of a file lost work](seals-are-objects.md)
- [Seals made a session too large to save](seals-made-a-session-too-large-to-save.md)
- [A session's calls outlasted their timeout](session-calls-outlasted-their-timeout.md)
- [A session took edits that it could never save](session-was-too-large-to-save.md)
- [Small edits stalled a restarted node](small-edits-stalled-a-restarted-node.md)
- [A save overwrote a root whose change was never shown](unseen-root-was-overwritten.md)

### Undo, alternatives and claims

- [An alternative took edits that it could not merge](an-alternative-took-edits-that-it-could-not-merge.md)
- [A large alternative could not be opened](a-large-alternative-could-not-be-opened.md)
- [A sum refused to undo an old addition](a-sum-refused-an-old-undo.md)
- [A write by id damaged an alternative](a-blind-write-damaged-an-alternative.md)
- [A broken claim barred all alternatives](a-broken-claim-barred-all-alternatives.md)
- [A claimed sum still changed](a-claimed-sum-still-changed.md)
- [A dead client took a turn on a claim](a-dead-client-took-a-turn.md)
- [A dropped table could not return](a-dropped-table-could-not-return.md)
- [A merge by field undid a colleague's change](a-merge-by-field-undid-a-colleagues-change.md)
- [A reopened alternative lost its claim](a-reopened-alternative-lost-its-claim.md)
- [Undoing a drop twice revived a merged alternative](a-second-undo-revived-a-merged-alternative.md)
- [An alternative clashed over a sum after its merge was undone](an-alternative-clashed-over-an-unchanged-sum.md)
- [An edit that was "unavailable" appeared in its alternative](an-unavailable-edit-appeared-later.md)
- [An undo changed an alternative's format](an-undo-changed-an-alternatives-format.md)
- [An undo stranded a table's later members](an-undo-stranded-later-members.md)
- [An undone edit of an open alternative left a dangling reference](an-undone-edit-of-an-alternative-dangled.md)
- [An undone import was discarded under its users](an-undone-import-was-discarded.md)
- [An undone merge lost the alternative](an-undone-merge-lost-the-alternative.md)
- [Claims outlived their alternatives](claims-outlived-their-alternatives.md)
- [Opening an alternative during its merge threw](opening-an-alternative-during-its-merge.md)
- [A restored alternative clashed with unchanged objects](restored-alternative-clashed-with-nothing.md)
- [A restored alternative could not list its clashes](restored-alternative-could-not-list-clashes.md)
- [The byte layer undid an addition twice](the-byte-layer-undid-a-sum-twice.md)
- [Two claims shut each other out](two-claims-shut-each-other-out.md)

### Import and export

- [An export left out foreign CBOR, and the check of part of a set](an-export-left-out-foreign-cbor-and-parts-of-sets.md)
- [A resumed import mixed two releases](a-resumed-import-mixed-two-releases.md)
- [An imported query missed an edited file](an-imported-query-missed-an-edited-file.md)
- [An imported alternative clashed over spelling](an-imported-alternative-clashed-over-spelling.md)
- [An import dropped the check of an alternative's queries](an-import-dropped-the-check-of-queries.md)
- [An export left out large alternatives](an-export-left-out-large-alternatives.md)
- [One deck's export or copy took the whole ship](a-deck-took-the-whole-ship.md)
- [An import that was run again after its last commit stored everything twice](a-finished-import-ran-twice.md)
- [An export had part of an unfinished copy](an-export-had-part-of-an-unfinished-copy.md)
- [An export lost alternatives and unfinished indexes without a word](an-export-lost-alternatives-silently.md)
- [An export with an ordinary field `@table` could not be imported](an-export-with-a-field-at-table-was-refused.md)
- [An import that filled the disk kept it full](an-import-kept-the-disk-full.md)
- [An export and import lost the edits of alternatives](an-import-lost-the-edits-of-alternatives.md)
- [An import's index errors named no line](an-import-named-no-line.md)
- [An import reported success, and its root led elsewhere](an-import-skipped-a-replaced-root.md)
- [An imported table had no members](an-imported-table-had-no-members.md)
- [A half-restored database was exported as if whole](an-unfinished-restore-was-exported.md)
- [CSV left dates unmarked](csv-left-dates-unmarked.md)
- [Discarding a running import failed](discarding-a-running-import-failed.md)
- [A member that was exported as bytes skipped the indexes](imported-bytes-skipped-the-indexes.md)
- [The object browser named wrong causes](the-object-browser-named-wrong-causes.md)

### Backup, promotion and security

- [A good node said that it was revoked](a-good-node-said-that-it-was-revoked.md)
- [A rehearsal filled its original's log](a-rehearsal-filled-its-originals-log.md)
- [A refused promotion blocked the next](a-refused-promotion-blocked-the-next.md)
- [A promotion asked only one gateway for revoked names](a-promotion-asked-only-one-gateway.md)
- [Two promoted restores refused each other's calls](two-restores-refused-each-others-calls.md)
- [The successor's call came late](the-successors-call-came-late.md)
- [A second restore stopped the calls](a-second-restore-stopped-the-calls.md)
- [Two refusals were caught as the wrong type](two-refusals-were-caught-as-the-wrong-type.md)
- [An older tool's export was refused](an-older-tools-export-was-refused.md)
- [Revocations that never reached a log](revocations-that-never-reached-a-log.md)
- [An old node's certificate counted in a restore](an-old-nodes-certificate-counted-in-a-restore.md)
- [A promotion retired a database unasked](a-promotion-retired-a-database-unasked.md)
- [A promotion trusted what it could not check](promotion-trusted-what-it-could-not-check.md)
- [An original came back within reach of its successor](an-original-came-back-within-reach.md)
- [A node's certificate named no database](a-nodes-certificate-named-no-database.md)
- [A backup did not name a lost baseline](a-backup-did-not-name-a-lost-baseline.md)
- [A backup in parts left a baseline out silently](a-backup-in-parts-left-a-baseline-out-silently.md)
- [A baseline just before a backup in parts stopped a restore](a-baseline-before-a-backup-in-parts-stopped-a-restore.md)
- [A damaged retired run stopped merges](a-damaged-retired-run-stopped-merges.md)
- [A revocation skipped a standby that awaited its restore](a-revocation-skipped-a-waiting-standby.md)
- [A salvage of a restored baseline never restored](a-salvage-of-a-restored-baseline-never-restored.md)
- [A baseline's second name stopped a restore](a-second-name-stopped-a-restore.md)
- [An overtaken promotion resumed the original](an-overtaken-promotion-resumed-the-original.md)
- [Another database erased a cache file](another-database-erased-a-cache-file.md)
- [`backup begin` pinned nothing after one with a fast clock](backup-begin-pinned-nothing-after-a-fast-clock.md)
- [A user's control characters reached another's terminal](control-characters-reached-the-terminal.md)
- [A distant standby repeated a node number](distant-standby-repeated-a-node-number.md)
- [A forgotten site's key still read](forgotten-sites-key-still-read.md)
- [Two idle nights stopped a restore](idle-nights-stopped-a-restore.md)
- [A late part of a backup lost its commit](late-part-lost-its-commit.md)
- [A moved majority could not be vouched for](moved-majority-could-not-be-vouched-for.md)
- [An outdated client read through its site node](outdated-client-read-through-its-site.md)
- [A promotion let a revoked name back in](promotion-let-a-revoked-name-back-in.md)
- [A promotion lost baselines](promotion-lost-baselines.md)
- [A promotion missed commits after a vouch](promotion-missed-commits-after-a-vouch.md)
- [A promotion passed over nodes that a peer heard](promotion-passed-over-nodes-that-a-peer-heard.md)
- [A promotion passed over running nodes that an earlier run had revoked](promotion-passed-over-nodes-that-it-had-revoked.md)
- [A promotion passed over paused nodes](promotion-passed-over-paused-nodes.md)
- [A promotion retired part of a live cluster](promotion-retired-part-of-a-live-cluster.md)
- [A refused promotion left the original suspended](refused-promotion-left-the-original-suspended.md)
- [A retired node's key was an admin of the new database](retired-nodes-key-was-an-admin.md)
- [A salvage lost all baselines](salvage-lost-all-baselines.md)
- [`status` said that a suspended cluster serves](status-called-a-suspended-cluster-serving.md)
- [Two promotions both succeeded](two-promotions-both-succeeded.md)

### Python and the bridge

- [A shared letter passed for a factory's value](a-shared-letter-passed-for-a-factorys.md)
- [A dead bridge left commits that could not be resolved](a-dead-bridge-left-unknown-outcomes.md)
- [A Python factory stamped untouched elements](a-python-factory-stamped-untouched-elements.md)
- [A Python field that equalled its factory's value was not stored](a-python-field-equal-to-its-factory-was-lost.md)
- [A bridge that died in a commit left no id to resolve](bridge-dies-without-an-id.md)
- [A bridge outlived a Python program that had forked](bridge-outlives-its-program.md)
- [The bridge told a followed query's changes out of order](follow-is-not-in-commit-order.md)
- [A large followed query was never answered](large-follow-is-never-answered.md)
- [An aborted change survived in a shared Python value](python-aborted-change-survives.md)
- [Ctrl-C could hang a Python connection](python-ctrl-c-hangs-the-connection.md)
- [Python rounded durations by the program's decimal context](python-duration-is-rounded.md)
- [Python could not put an earlier value back](python-earlier-value-cannot-be-put-back.md)
- [A Python field with `init=False` was not stored](python-field-outside-init.md)
- [A Python field with a descriptor read as its default](python-field-reads-as-its-default.md)
- [An interrupted wait swallowed a change](python-interrupted-wait-swallows-a-change.md)
- [Python could not read Java's map of characters](python-map-of-characters.md)
- [Leaving a loop over a Python watch dropped changes](python-watch-loop-drops-changes.md)
- [The bridge refused some of its 1,000 transactions](thousand-open-transactions-are-refused.md)

## Earlier

### Commit path

**Lost or wrong commits**

- [A commit was acknowledged on one of two replicas while a voter was added (K37)](acknowledged-by-one-of-two.md)
- [A commit that was deferred while its shard moved could be lost (K34)](deferred-commit-lost-in-a-move.md)
- [A commit outlived the disks that it was staged on (K35)](waiting-commit-lost-in-refills.md)
- [A commit that was sent again erased a colleague's roots](resent-commit-erased-roots.md)
- [An update committed on a replaced value from a nested read](nested-read-not-validated.md)
- [A nested read saw a later state than the run around it](nested-read-saw-another-state.md)
- [A transaction read past the commit number that it had given](update-outran-its-number.md)
- [An overwrite was dropped, or committed into a restored database (K42)](overwrites-dropped-or-restored.md)
- [A message that raced a commit of overwrites was dropped](message-dropped-beside-overwrites.md)
- [A stack overflow on stale data reached an update's caller](stale-overflow-escaped.md)

**Waiting and contention**

- [Commits that had waited together became one entry that no node would take](parked-commits-in-one-entry.md)
- [An update that read 800,000 objects caused dozens of elections (K68)](large-update-deposes-leader.md)
- [Writers of a large hot object starved (K20)](large-hot-object.md)
- [Parked commits kept any amount of read sets](parked-read-sets.md)
- [Waiting commits could fill a follower with a smaller heap](waiting-commits-and-a-smaller-heap.md)
- [Commits that waited for a reservation used up a small node's room](waiting-saves-fill-a-small-heap.md)
- [An update that waited for its own inner write could run on for ten seconds more](self-blocked-update-ran-again.md)
- [A body that has another thread write](writes-from-another-thread.md)
- [Two waits outside a body took a timeout of their own](fresh-deadlines.md)
- [A flood of `begin` outlasted its timeout (K29)](flood-of-begins.md)

**Large commits, credit and slow links**

- [A full link or disk let nothing through (K16, K26)](a-full-link-let-nothing-through.md)
- [One replica that kept restarting starved long uploads](a-restarting-replica-starved-uploads.md)
- [One slow disk held up large commits for 5 s at a time](a-slow-disk-withheld-its-credit.md)
- [Commits to a dead shard held up large commits to sound ones](dead-shard-held-credit.md)
- [Large commits to a dead shard filled a replica's credit](doomed-commits-filled-the-credit.md)
- [A gateway's crash held up a bulk commit's retry for 20 s (K21)](gateway-crash-blocks-bulk-retry.md)
- [Fsyncs of 2 s stopped staged commits](slow-disks-stop-staged-commits.md)
- [One gateway's slow upload held up large commits everywhere](slow-gateway-held-credit.md)
- [One slow replica made a large commit expire (K74)](slow-replica-held-large-commits.md)
- [Transfers were repeated and given up while their bytes arrived (K71)](transfers-that-were-repeated.md)
- [Round trips of 600 ms closed every session](long-round-trips-closed-sessions.md)

**A node's memory**

- [Differences for idle workstations filled the heap (K65)](differences-for-idle-holders.md)
- [A fetch's credit was given to every shard that it named](fetch-from-many-shards.md)
- [Large values piled up for a slow gateway](mail-for-a-slow-gateway.md)
- [A node could not read its own checkpoint (K46)](ledger-beyond-its-decoder.md)

### Cache and client

**Views, errors and connections**

- [A view gave another object after a caught stack overflow](caught-error-in-a-view.md)
- [A full stack or heap left the client wrong or frozen (K45)](error-in-the-client.md)
- [`getMany` and `prefetch` spun for ever](batch-spun-for-ever.md)
- [One dead shard stopped a client's creations everywhere](creating-beside-a-dead-shard.md)
- [A process's ninth connection could be frozen (K19)](ninth-connection-froze.md)
- [Outdated addresses were asked in turn](outdated-addresses-were-asked-in-turn.md)
- [How a client dials, backs off and waits](dialling-and-waking.md)
- [A stranger at one address stopped a client from starting offline](strangers-at-an-address.md)

**The cache file and offline reads**

- [A cache file stayed locked after a failed `connect` (K30)](cache-file-left-locked.md)
- [After a crash the cache file could not be read in one view (K93)](offline-after-a-crash.md)
- [An idle laptop was not kept current (K95)](idle-laptop-fell-behind.md)
- [What a workstation created could not be read offline (K92)](own-work-unreadable-offline.md)
- [Objects that were read or prefetched were missing offline (K94)](read-but-missing-offline.md)
- [An offline view went behind the workstation's own commit](offline-view-behind-own-commit.md)
- [A cut before a colleague's change has arrived](cut-off-before-changes-arrive.md)
- [Abandoned offline views kept commits from waiting for the picture](abandoned-views-ended-the-wait.md)
- [Abandoned offline views pushed out the picture](abandoned-views-pushed-out-picture.md)
- [A snapshot or an open transaction left the cache without a whole view](long-views-left-no-offline-picture.md)
- [Versions that nobody needed pushed out an offline view's (K96)](offline-picture-pushed-out.md)
- [A watch took objects from offline views](watch-broke-offline-views.md)
- [`prefetchReachable` followed nothing for a misspelt field (K97)](prefetch-of-a-misspelt-field.md)

**Indexes offline**

- [A colleague's split made an index unreadable offline](index-split-unreadable-offline.md)
- [Index entries that an older snapshot had read were missing offline](index-read-in-an-old-snapshot.md)
- [A short queue used up the room for following index splits](queue-used-up-index-share.md)
- [A restart forgot that an index's new nodes were still to come](split-forgotten-at-restart.md)

### Typed objects

**Reading and encoding**

- [One full heap broke every typed read in the process](a-full-heap-broke-typed-reads.md)
- [The first read of types that nest one another never returned (K77)](many-nested-types.md)
- [A `char[]` with a whole surrogate pair was refused (K63)](emoji-in-a-char-array.md)
- [A value that could never be read was committed (K40)](unreadable-after-warm-up.md)
- [A `BigInteger` could not read a whole `BigDecimal`](whole-decimal-as-big-integer.md)
- [A commit's changes leave out the kinds that read as a fallback](changes-left-out-new-kinds.md)

**The merging of typed writes**

*Replaced after 0.4.0 by [the typed rule](../decisions/typed-rule.md).*

- [Elements were paired by a guess (K7)](guessed-pairs.md)
- [A copy rounded its numbers, or took its target's fields (K58)](copies-lost-exact-values.md)
- [A record that was cut and rebuilt lost its unknown fields (K8)](cut-and-rebuilt.md)
- [A record was rebuilt while its holder was deleted unread](deleted-unread-and-rebuilt.md)
- [An edit lost unknown fields if the old instance was kept too (K60)](edit-hidden-by-a-kept-instance.md)
- [A map entry that equalled the stored one was refused (K63)](equal-map-entry-refused.md)
- [A typed write dropped another program's CBOR tags](foreign-tags-dropped.md)
- [Rebuilt elements filled in a field that nobody had set](rebuilt-elements-filled-absent-fields.md)
- [Rebuilt elements lost a decimal's scale](rebuilt-elements-lost-their-scale.md)
- [A renamed field read as empty, and an empty value as 0 (K6)](renamed-field-read-as-empty.md)
- [An unknown constant was taken for a renamed field](fallback-taken-for-a-rename.md)
- [The paste of a record with an unknown constant was refused](paste-of-an-unknown-constant-refused.md)
- [Each cut made a session's later edits slower](session-cuts-slowed-down.md)
- [A sorted set hid an element, and the next edit deleted it (K57)](set-hides-elements.md)
- [Two lookalikes in a set cost all its elements their unknown fields (K59)](twins-in-a-set.md)
- [A tool with a set reordered another's list](sets-reordered-lists.md)
- [A constructor's copy shuffled a stored list](constructors-copy-shuffled-a-list.md)
- [A write's new order was dropped](wrapped-reorder-was-dropped.md)
- [An accessor's copy shuffles another tool's list](accessors-copy-shuffles-a-list.md)
- [An older tool's small values pinned large objects](small-values-pinned-large-objects.md)
- [A record that copies its map could not be written back](copying-record-could-not-be-written-back.md)
- [A typed transaction kept every large value that it replaced](shrunk-values-filled-the-heap.md)

**Indexes**

- [An index answered through a transaction that had ended](index-answered-after-its-transaction.md)
- [An index stream missed its transaction's change (K9)](index-stream-missed-own-change.md)

**Import and export**

- [Export replaced a file that appeared while it ran](export-replaced-a-new-file.md)
- [An import went on in a restored database](import-across-a-restore.md)
- [Import changed damaged UTF-16, and refused padded gzip (K62)](import-guessed-the-encoding.md)
- [An export with over 64 MiB of roots cannot be imported](import-of-many-roots.md)
- [Import weighed an object by its spelling](import-weighed-the-spelling.md)

### Editing sessions

**Edits, displays and clashes**

- [A shared display read one object as another](display-read-another-object.md)
- [A display mixed its edits with their own save](display-mixed-with-own-save.md)
- [A display waited for a save that was stuck](display-waited-for-a-stuck-save.md)
- [An offline display showed an edit beside older objects](offline-display-mixed-ages.md)
- [A session's own save hid a colleague's change](own-save-hid-a-colleagues-change.md)
- [A resolution dropped a change of table](resolution-dropped-a-change-of-table.md)
- [`clashes()` missed the deletion of a blindly overwritten object](clashes-missed-a-deletion.md)
- [An edit was given roots that lacked a colleague's](edit-saw-wrong-roots.md)
- [A nested read was stale in an edit](nested-read-was-stale-in-an-edit.md)
- [A saved root led to a discarded object](root-to-discarded-object.md)
- [A split hid a colleague's index entry from a session](split-hid-a-colleagues-entry.md)
- [A session's calls queued past their timeout](session-calls-queued-past-their-timeout.md)
- [A session was stuck in a doubt that the cluster had forgotten](session-stuck-in-a-forgotten-doubt.md)

**Repeated saves**

*Replaced after 0.4.0 by [an explicit `resolve()`](../decisions/a-doubt-ends-when-asked.md).*

- [The body of a save ran twice, or not at all, after a doubt](last-body-after-doubt.md)
- [A repeated save was taken for new work](repeated-save-ran-twice.md)
- [An autosave on the same thread let a repeated save run twice](autosave-ended-a-doubt.md)
- [Another thread's edit let a repeated save run twice](edit-let-a-repeated-save-run-twice.md)
- [A save borrowed the doubt of another](second-save-borrowed-a-doubt.md)
- [A repeated save said that it was not saved](queued-repeat-denied-its-save.md)

### Locks and claims

- [A leader without a majority let locks expire](a-patient-leader-let-locks-expire.md)
- [Running clients lost their locks after an outage (K78)](locks-lost-while-looking-for-a-gateway.md)
- [Round trips of 4 s between nodes ended locks](long-round-trips-ended-locks.md)
- [Closing left many locks standing](close-left-many-locks.md)
- [An interrupted `close` kept its locks](interrupted-close-kept-locks.md)
- [A commit without writes passed an expired lock](commit-without-writes-after-expiry.md)
- [A commit passed a broken claim, and a failed claim took effect](claims-without-an-outcome.md)
- [Two ways in which claims made a distant client wait](claims-that-waited.md)
- [Commits without writes waited for the turns of claim listings](commits-without-writes-waited-for-turns.md)
- [Many reads of a large claim filled the nodes' heaps](reads-of-a-large-claim.md)

**A gateway's watch for its own pauses**

*Replaced after 0.4.0 by [leases that run from a stamp](../decisions/leases-run-from-a-stamp.md).*

- [A paused gateway renewed a dead client's lock](a-paused-gateway-renewed-a-dead-clients-lock.md)

### Store and log

- [A damaged last batch was dropped in silence (K12)](last-batch-damaged.md)
- [A log that was cut short was accepted (K47)](log-loses-its-end.md)
- [The commit log ran out of ids](commit-log-ids.md)
- [An older release opened a newer data folder (K86)](older-release-opens-newer-folder.md)
- [A blocked log, and errors in another language](a-node-and-its-machine.md)
- [A node with 96 descriptors stopped listening](too-few-descriptors.md)

### History

**History that was lost**

- [A shard's copy pushed out the history (K48)](a-copy-pushed-out-the-history.md)
- [A drain beside a dead node erased the history](a-drain-beside-a-dead-node-erased-history.md)
- [A pause of a node that was being drained erased the history](a-paused-leaver-took-the-history.md)
- [A revoked node took a moving shard's history with it](a-revoked-leaver-took-the-history.md)
- [A shard that had left was charged to the history (K49)](a-shard-that-left-was-charged-to-the-history.md)
- [Repairing a page erased the history (K50)](a-repair-erased-the-history.md)
- [A drain, a crash and one lost disk together cost the history](history-lost-in-a-drain-and-a-wipe.md)
- [The floor passed history that only one replica had saved (K3)](the-floor-passed-unsaved-history.md)
- [A silent workstation's snapshot took history with it when it gave way](a-silent-snapshot-took-the-history-with-it.md)
- [An added node kept less history than the cluster](an-added-node-kept-less-history.md)

**Snapshots**

- [A transaction called its snapshot gone while a silent node had it](a-begin-called-a-silent-nodes-snapshot-gone.md)
- [A closed connection ended a running workstation's snapshots](a-closed-connection-ended-a-snapshot.md)
- [A running workstation lost its snapshots after a one-way cut](a-one-way-cut-ended-a-snapshot.md)
- [A full share dropped a read's snapshot before its pin arrived](a-full-share-outran-a-reads-pin.md)
- [Restarting a node ended a suspended workstation's snapshot (K53)](a-restart-ended-a-sleepers-snapshot.md)
- [A snapshot ended after five minutes of silence (K27)](a-snapshot-ended-after-five-silent-minutes.md)
- [A young snapshot went with a replaced disk (K4)](a-young-snapshot-went-with-a-disk.md)
- [An outage ended the snapshots of running clients (K52)](an-outage-ended-snapshots.md)
- [Each snapshot cost a new disk a whole copy (K54)](each-snapshot-cost-a-new-disk-a-copy.md)
- [A client's snapshots past the 1,024th were not kept (K55)](snapshots-past-the-1024th-were-not-kept.md)
- [A closed snapshot is pinned again (open)](closed-snapshot-pinned-again.md)
- [Asking again for history restarted the wait for pins (K17)](a-recheck-restarted-the-wait-for-pins.md)

**Reading the past**

- [A scan of the past never got past newer objects](an-old-scan-never-passed-new-objects.md)
- [A read of the past kept a large neighbour from every file (K66)](old-reads-kept-large-neighbours.md)
- [Reading the past filled a client's heap](past-reads-filled-the-heap.md)
- [The changes of a large deletion filled a client's heap](changes-of-a-large-deletion.md)
- [Searches of the history kept out reads of the log](searches-of-the-history-kept-out-the-log.md)
- [What only a dead node had was called too old (K5)](too-old-while-a-node-was-dead.md)

**Undo**

- [An undo took four times its size in the client](an-undo-took-four-times-its-size.md)
- [A large deletion cannot be undone (K76)](undo-of-a-large-deletion.md)
- [A second undo took from a sum again](a-second-undo-took-from-a-sum.md)

**Undo by an index's nodes**

*Replaced after 0.4.0 by [undo by entry](../decisions/clashes-by-entry.md).*

- [An undo put keys into a leaf that no longer covered them](undo-broke-an-index.md)
- [An undo believed an application's message](an-undo-believed-a-message.md)

### Full disks

**What a full disk accepts**

- [A full disk asked the client what makes room (K89, and part of K15)](a-full-disk-asked-the-client.md)
- [Two overwrites counted the same bytes on a full disk](two-overwrites-counted-the-same-bytes.md)
- [An overwrite starved on a full disk](an-overwrite-starved-on-a-full-disk.md)
- [A full disk's commit raced for objects on nodes that had room](overwrites-raced-on-nodes-with-room.md)
- [Commits that delete elsewhere take a full node past its limit](data-moves-onto-a-full-disk.md)

**Getting room back**

- [An empty database was out of disk space (K87)](an-empty-database-was-full.md)
- [Writes did not resume once another program had taken the reserve (K22)](another-program-took-the-reserve.md)
- [Deleting four fifths of the data freed little room (K88)](deleted-beside-small-objects.md)
- [The last deletions on a full disk were not cleared](last-deletions-were-not-cleared.md)
- [A cleared disk kept spare files (K88)](a-cleared-disk-kept-spare-files.md)
- [An upgraded node did not start on a disk that another program had filled](an-upgrade-did-not-start-on-a-crammed-disk.md)

**Replicas on full nodes**

- [A node that had been full did not finish copying](a-refill-stalled-after-a-full-disk.md)
- [A repair that asked for nothing halted the peer](a-repair-asked-for-nothing.md)
- [A starved replica withheld a deletion](a-starved-replica-withheld-a-deletion.md)
- [An empty database stayed full after a peer had died](starved-and-then-a-peer-died.md)
- [A move never ended if one of its replicas was starved (K64)](move-stuck-behind-a-starved-replica.md)
- [A move never ended beside a starved and a dead replica](a-move-beside-a-starved-and-a-dead-replica.md)
- [Nearly full nodes refused a shard's commits, and kept its replicas](nearly-full-nodes-kept-their-replicas.md)
- [A save that fitted nowhere stopped a dead node's replacement](a-refused-save-stopped-a-rebuild.md)
- [Balancing sent a replica back to a node that declines large commits](balancing-undid-a-relief.md)
- [A full node's replicas crowded a zone](relief-crowded-a-zone.md)
- [Nothing said that a copy fits on no node](a-copy-with-nowhere-to-go.md)

**History and snapshots on a full disk**

- [A disk that was full for a moment forgot the history (K51)](a-full-disk-forgot-the-history.md)
- [A snapshot that was opened on a full disk ended at a restart](a-snapshot-on-a-full-disk-ended-at-a-restart.md)
- [A restart ended a view of a commit that full disks had declined to save](a-declined-commit-was-pinned-too-late.md)
- [A start on a nearly full disk ended a snapshot](a-start-on-a-nearly-full-disk-ended-a-snapshot.md)

### Clocks

**From a time to a commit**

- [A time's commit changed (K1)](a-times-commit-changed.md)
- [True times were refused (K56, K2)](true-times-refused.md)
- [A time led to a commit that was made after it](a-time-led-to-a-later-commit.md)
- [A time that was kept was called too old](a-kept-time-was-too-old.md)
- [A time that had been answered was refused once the history was cut](a-cut-history-refused-an-answered-time.md)
- [The present was doubted for too long](the-present-was-doubted-too-long.md)

**Medians, ties and carried clock times**

*Replaced after 0.4.0 by [dating by agreement](../decisions/undated-commits.md).*

- [The leader's wrong clock won every tie](a-wrong-clock-won-a-tie.md)
- [One wrong clock dated commits after a stall](a-wrong-clock-won-after-a-stall.md)
- [A restarted node adopted two wrong clocks of five](a-restart-adopted-two-wrong-clocks.md)
- [An outage forgot what was known of the time](an-outage-forgot-the-time.md)
- [A clock that went wrong beside a dead node was never noted](a-wrong-clock-was-never-noted.md)
- [A clock that was set during a pause dated commits](a-clock-set-in-a-pause-dated-commits.md)
- [A clock that was set beside two dead nodes won](a-clock-set-beside-two-dead-nodes-won.md)
- [Three wrong clocks outvoted four right ones](three-wrong-clocks-outvoted-four.md)
- [A wrong clock dated commits on slow links](wrong-clock-on-slow-links.md)

### Membership

**Elections**

- [No leader across a long round trip (K69)](elections-that-never-end.md)
- [With fsyncs of 2 s an election took up to a minute](elections-on-slow-disks.md)
- [Several brief terms made the next election wait half a minute](quick-terms-made-a-long-wait.md)
- [A drained leader was elected again for ever](a-drained-leader-won-again-for-ever.md)
- [A leader that had to give up its vote was elected again for ever](surplus-leader-elected-for-ever.md)
- [Many locks or claims left no leader (K67)](many-locks-no-leader.md)
- [Long steps cost the leader](long-steps.md)

**Voters, and old disks**

- [Old voters re-formed beside the present ones (K38)](old-voters-reform.md)
- [Disks from before a growth under 0.3.0 still re-formed](old-voters-after-an-upgrade.md)
- [A voter that had missed two changes could never count again](two-changes-behind.md)
- [A node that was away for 10,000 terms halted](away-for-many-terms.md)
- [A node stalled while its note of the voters could not be written](a-hung-note-stalled-the-node.md)
- [One of three zones could hold a majority of the voters (K70)](zone-holds-most-voters.md)
- [Ids can repeat after all disks roll back](ids-after-a-rollback.md)
- [`vouch` did not say what to do if the survivor was still catching up](vouch-for-a-node-that-was-catching-up.md)

**Drains, moves and copies**

- [A cluster that grew from one or two nodes kept that many copies (K36)](grown-from-few-nodes.md)
- [A grown cluster could open a shard with one copy](a-new-shard-with-one-copy.md)
- [A drain never ended beside a revoked or dead node](a-drain-beside-a-lost-node.md)
- [A drain counted on a revoked node](a-drain-counted-on-a-revoked-node.md)
- [A drain that was called off came back](a-drain-that-was-called-off-came-back.md)
- [Two drains never ended if one of the nodes was dead](two-drains-with-one-node-dead.md)
- [A shard with two copies stopped if one died during a move](two-copies-and-a-death-in-a-move.md)
- [A move to a node with a hung disk never ended](a-hung-disk-held-a-move.md)
- [A move that waited for a dead node kept that node from being replaced](a-move-held-up-a-third-copy.md)
- [Each new leader waited five more minutes for a dead node](each-leader-waited-anew.md)
- [When all disks hung, every node counted as dead](hung-disks-made-every-node-dead.md)
- [Changes of the nodes hung, or were made twice](changes-of-nodes-that-hung.md)
- [A half-made node's folder stopped every later `add-node`](half-made-node-folder.md)
- [`drain-node` said that a node had left a cluster which never had it](a-node-left-a-cluster-that-never-had-it.md)

**Status**

- [`status` said "serves" with no majority, and "healthy" when one stop would end all commits (K83)](status-only-listed-complaints.md)
- [`status` said "serves" while disks hung](status-served-from-hung-disks.md)
- [`status` said "no leader" of a leader whose voters' disks hung](status-missed-a-leader-that-was-there.md)
- [`status` said that a degraded rehearsal serves](degraded-rehearsal-said-to-serve.md)

### Backup

**Backup and restore**

- [An interrupted backup could not be run again while a node was down](a-backup-waited-for-a-dead-node.md)
- [A resumed backup could fail in two ways](resumed-backup.md)
- [A root's name stopped every backup](a-root-stopped-backups.md)
- [A backup with many roots could not be restored (K85)](restore-of-many-roots.md)
- [A restore succeeded with nothing loaded](restore-succeeded-with-nothing-loaded.md)
- [`restore` read the folder's revoked names last](restore-read-the-folder-last.md)

**Node numbers after a restore**

- [A restore repeated a node's number, and hid from its admin](restore-repeated-a-node-number.md)
- [A restore named a first node that `init` refused](restore-named-a-taken-number.md)
- [A promoted cluster gave out a node's number again](promoted-cluster-repeated-a-number.md)
- [A standby and its live cluster gave out the same number](standby-and-live-shared-a-number.md)
- [Revoked node numbers stood in the operator's way](revoked-numbers-stood-in-the-way.md)

**Salvage**

- [Salvage gave nothing from disks that held the database (K84)](salvage-gave-nothing.md)
- [Salvage ignored a sound copy of another age](salvage-ignored-copies-of-other-ages.md)
- [Salvage crawled where a store file and a history file were both damaged](salvage-crawled-through-damage.md)
- [One flipped byte in a deletion archive cost salvage the whole folder](salvage-of-a-damaged-archive.md)
- [Salvage gave nothing from a full disk](salvage-of-a-full-disk.md)
- [Salvage took a half-copied shard for a whole one](salvage-of-a-half-copied-shard.md)
- [Salvage could take an outdated value from a newer copy](salvage-took-a-skipped-version-for-none.md)

**The guessing at promotion**

*Replaced after 0.4.0 by [retiring the original](../decisions/retiring-the-original.md).*

- [Two databases took commits](two-databases.md)
- [A restore was promoted beside a live relative](promoted-beside-a-relative.md)
- [A restore was promoted beside an original on 0.3.0](promoted-beside-an-older-original.md)
- [A later folder missed the restores made before it](a-later-folder-missed-earlier-restores.md)

### Security

**Revoked names**

- [A revoked name's requests were still carried out](revoked-on-the-way.md)
- [The cluster's folder forgot a revocation, or noted the wrong cluster's](folder-forgot-a-revocation.md)
- [A revocation missed the restored cluster's folder](revocation-missed-the-restored-folder.md)
- [A name that was revoked before a promotion got in](revoked-before-a-promotion.md)

**Revoked nodes**

- [A client forgot that a node was revoked](client-forgot-a-revoked-node.md)
- [Revoked nodes can turn a new client against the good ones](revoked-nodes-speak-first.md)
- [One authority's revoked nodes shut out another's good ones](old-revocations-under-a-new-authority.md)
- [A revocation beside a dead node stopped the cluster for good](revoked-beside-a-dead-node.md)
- [New credentials did not name a drained node](credentials-lacked-a-drained-node.md)
- [A promotion revoked its own node](a-promotion-revoked-its-own-node.md)

**Other**

- [A commit in another's name was staged](commit-in-anothers-name.md)
- [A root's name steered the operator's terminal](names-steered-the-terminal.md)
