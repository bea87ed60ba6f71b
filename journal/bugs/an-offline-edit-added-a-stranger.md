# An offline edit added a member of another type

**Found by** a reading of [the check of members' types](../decisions/a-table-names-its-records.md).

**How it showed.** A program declared a table of drawings as one of pumps, and created a pump in an offline edit. The save stored it, and other programs then threw on reading that member.

**Cause.** Offline, a definition that was not cached counted as one that takes anything. `Table.add` took it for one without indexes too, so it stored no key that a constructor changes.

**Fix.** `create` and `add` need the definition, and throw `UnavailableException` without it, as for any object that is not cached. Any query, write of a member or prefetch of the table caches it.

**Turned down.** A check at the save. The member's own type is not enough, since a new subtype is right and is not in the table's list. The edit would have to record the handle's whole family, which is a new format for sessions' files, alternatives and exports.

**Cost.** An offline edit of a table that the client has never touched is refused, where it was taken. Nothing is lost, since the edit is not made.

**Tests.** `MembersInAnOutageTest.anOfflineEditAddsNoMemberOfAnotherType` and `aPrefetchedTableTakesOnlyItsOwnMembersOffline`.
