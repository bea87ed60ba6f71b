# Writes by a tool that sees only part of an object

## The problem

`2506db9` paired the elements of a list by equality, then by first field, then by position, and gave a nested record whatever unknown fields
were stored in its place. Moving three points by one step turned their heights from 10, 20, 30 into 20, 30, 0, and a new material took the old
one's heat number. It also rewrote every known field, so a tool that declared `float` rounded a `double` that it never touched.

Records are values. `Mat("steel", "AH36")` becoming `Mat("steel", "316L")` is a replacement, and `Clamp("a", 1)` becoming `Clamp("a", 5)` is an
edit, but the library sees the same thing twice. No rule on values can be right for both.

## Options

Only the first and the last were built.

| option | outcome |
|---|---|
| Guess by first field and position (`2506db9`) | Fails `OlderToolPropertyTest` at its first seed, and most of `OlderToolTest` |
| Trust the first field, refuse the rest | Keeps more programs working, and still gives 316L the heat number above. It rests on a convention that nothing checks |
| Refuse every write to an object with unknown fields | Safe, but one added field would stop every older tool, even for a rename |
| Store a hidden id in each nested record | The id is lost at the first `new Fitting(...)`, which is how records are edited |
| **Three-way merge, `@Key`, and refusal otherwise** | Chosen |

The merge compares the stored node, the tool's view of it, and what the tool writes. It compares nodes and not records, because `equals` ignores
the order of a map and can be overridden. If the view is the stored object, as it is for a current tool, nothing is merged.

In the property test, up to three edits hit a list, a nested list, a set, a map and an optional field, for 10,000 seeds with a key and 10,000 without.
Each write must be right or refused, and must not be refused if it only reorders and inserts, only reorders and removes, or edits under a key.

## What equality does not prove

The first guess was that an unchanged element is always certain. It is not:

- Evenly spaced points that move one step equal their neighbours. So if some elements changed, an equal one that changed its position is refused.
- Symmetric points that are mirrored equal the same points reversed. So records of numbers alone count as reordered only if the tool passes on the
  instances that it read. Records with text are exempt, or a tool that rebuilds its list from its own model could never sort it.
- A removal is certain only if nothing of that type appears elsewhere in the object, nor in another object of the transaction unless its key differs.

Evenly spaced points that are shifted and lose the last equal a removal of the first, and those shifted back with a new last one equal an insertion. So these too need the instances that were read. An insertion makes new records anyway, so it is refused only if one of them equals a record that was read and left out; records with array fields are never equal, and escape that.

Some doubt remains. Any other edit that yields exactly the value of a plain removal, insertion or no change is taken for that, and
the property test skips those. A record that is moved across two transactions is a removal and a new record.

## Overwrite

A blind write cannot keep what it has not read. Peeking at the cache is not enough, since a newer tool may add a field after the peek. A conditional
write in the server would be, but the server knows nothing of types. So the typed `overwrite` is a `put`, which `update` reruns. A transaction from
`begin` puts it off until the commit, and reruns it if it did nothing else.

## Whatever commits can be read

Jackson keeps field names in a table shared by all parsers, and refuses input once too many collide. Map keys are field names. The table is now off
for stored objects. Import keeps one of its own, without the refusal, because with the table off Jackson replaces bytes that are not UTF-8.

The CBOR parser counts a decimal as a level of nesting and the writer does not, and an export adds a level for a reference. The readers now allow one
more. `ValuesSurviveTest` found one more fault while this was fixed: Jackson's quick parser for decimals refuses exponents near 2^31.
