# A table took a record of another type (partly open)

**How it showed:** It was among the known issues. A program declared the root of a table of cables as one of trays, and added a tray. Other programs then threw on reading that member.

**Cause:** Only the handle had a type. The stored definition had none.

**Fix:** A definition of format 2 lists the stored names of the records that Java created it for. `create` and `add` refuse a handle whose type has none of them. One shared name is enough, so a later program may add subtypes, or widen a record to a sealed interface.

**Turned down:** Comparing with an existing member, which would serve old tables too. It may be of a subtype that this program lacks, or be the stray one, and reading it adds conflicts. Letting the first writer set the names would let a mistaken one lock out the rest.

**Left:** Tables that were created in format 1 or through the bridge have no names. Nor are the bridge's writes checked: a request names one record, which may be a new subtype.

**Cost:** `create` and `add` read the definition, which their commit did anyway. An offline edit that has not cached it is not checked. A handle for only a new subtype is refused: declare it with the sealed interface.

**Tests:** `TableMembersTest.aRootOfAnotherTypeAddsNoMember`, `aCopyWithOtherIndexesTakesNoOtherTypeEither` and `aLaterProgramAddsMembersOfANewSubtype`. `aTableOfFormat1TakesNoOtherType` is expected to fail.
