# A renamed field read as empty, and an empty value as 0 (K6)

**Found by** the project's own notes.

**How it showed.** A text, list or record that was renamed without `@StoredAs` read as null or empty. A tool with `int` read an empty `Optional<Integer>` as 0.

**Cause.** Only numbers and flags were checked for a likely rename. And a stored null meant two things: a value that is empty, and a number that the record
has not got yet, which a write puts beside a new field so that it is not taken for a rename.

**Fix.** Every kind of field is checked, and a write that adds one field adds all that are absent. An empty number, flag or character is stored as CBOR's
`undefined`, which a primitive refuses. So does an array of primitives a null.

**Wrong guess.** Refusing every null in a primitive field would have locked programs out of objects that they had written themselves with 0.3.0.

**What stays.** A plain null in a field still reads as 0. Releases up to 0.3.0 wrote the same byte for both meanings, so no reader can tell them apart.
On 0.3.0, a tool that adds `int bar` and `int n` and sets only `n` stores the same 23 bytes as one that creates the record with an empty `Optional<Integer> bar`.
An import does not know which fields are numbers. To store each `null` of a file as an empty number would turn its null texts and references into `{"$empty": true}` in the next export.
JSON has one null too, so an export writes an empty number as `{"$empty": true}`. At first it did not, and the number read as 0 after an import.

**Tests.** In `FaithfulWritesTest`: `aRenamedFieldOfAnyKindIsAnErrorAndNotEmpty`, `anEmptyValueIsNotReadAsAPrimitivesZero` and
`fieldsThatAreAddedTogetherAreNotTakenForARenameAndStayAbsent`. `TransferTest.anEmptyNumberIsStillNotZeroAfterARoundTrip`.

**Cost.** A program that has removed one field and added another of its kind must mark that one `@MayBeAbsent`. An object that holds an
empty number has format 2, and an export has format 2. Other objects keep format 1, so that programs which parse them go on working. Each write passes over its bytes once more to tell.
