# Writes by a tool that sees only part of an object

Later changes to these rules are in [guessed-pairs.md](../bugs/guessed-pairs.md), [copies-lost-exact-values.md](../bugs/copies-lost-exact-values.md) and [cut-and-rebuilt.md](../bugs/cut-and-rebuilt.md).

## The problem

`2506db9` paired the elements of a list by equality, then by first field, then by position, and gave a nested record whatever unknown fields
were stored in its place. Moving three points by one step turned their heights from 10, 20, 30 into 20, 30, 0, and a new material took the old
one's heat number. It also rewrote every known field, so a tool that declared `float` rounded a `double` that it never touched.

Records are values. `Mat("steel", "AH36")` becoming `Mat("steel", "316L")` is a replacement, and `Clamp("a", 1)` becoming `Clamp("a", 5)` is an
edit, but the library sees the same thing twice. No rule on values can be right for both.

## Options

| option | outcome |
|---|---|
| Guess by first field and position (`2506db9`) | Fails `OlderToolPropertyTest` at its first seed, and most of `OlderToolTest` |
| Trust the first field, refuse the rest (not built) | Keeps more programs working, and still gives 316L the heat number above. It rests on a convention that nothing checks |
| Refuse every write to an object with unknown fields (not built) | Safe, but one added field would stop every older tool, even for a rename |
| Store a hidden id in each nested record (not built) | The id is lost at the first `new Fitting(...)`, which is how records are edited |
| Pair equal elements, and refuse the patterns known to mislead (`e6df964d`) | Each review found another pattern. A move in two transactions lost its fields silently |
| **Follow the instance or its `@Key`, and refuse otherwise** | Chosen |

The merge compares the stored node, the tool's view of it, and what the tool writes. It compares nodes and not records, because `equals` ignores
the order of a map and can be overridden. If the view is the stored object, as it is for a current tool, nothing is merged.

## What equality does not prove

The first guess was that an unchanged element is always certain. It is not:

- Evenly spaced points that move one step equal their neighbours, and symmetric ones that are mirrored equal themselves reversed.
- Dropping the first point and moving the rest to the origin gives the value of dropping the last. So even an equal position proves nothing.
- Text is no safer than numbers: removing `F1` and renumbering `F2` gives the value of removing `F2`.

So in a list that changes, only the instance or a key counts. The same goes for elements without unknown fields that stand among such records,
since one of them may be a neighbour that was edited.

## Knowing the instance

Comparing the written instances with the value in the cache would need no table. But that value may have been evicted and decoded again, or come from
an earlier transaction, so a write would be refused or not by chance. `Origins` is a weak identity table instead, filled only by objects that have
unknown fields. It costs such an object its bytes and about 128 more for each record, which the cache counts.

With the origin at hand a record can take its unknown fields anywhere, as a Protocol Buffers message does. The result is what the same code would
store if it had the full record. That ended the refusal of plain moves, and the silent loss in a cut and a later paste.

What remains is by definition. A field whose new value equals its old one has not changed, however it was computed. A record that is built anew in
another place, in another transaction, is a new record: nothing links it to the one that was removed.

## The property test

Up to three edits hit a list, a nested list, a set, a map and an optional field, for 20,000 seeds with a key and 20,000 without. The tool rebuilds none,
some or all of the records that it leaves alone. Each write must be right or refused, and none is skipped. It must not be refused if it only moves
instances or edits under a key, beside either insertions or removals. It also passed once with 300,000 seeds each.

## Overwrite

A blind write cannot keep what it has not read. Peeking at the cache is not enough, since a newer tool may add a field after the peek. A conditional
write in the server would be, but the server knows nothing of types. So the typed `overwrite` is a `put`, which `update` reruns. A transaction from
`begin` puts it off until the commit, and reruns it if it did nothing else.

## Whatever commits can be read

Jackson keeps field names in a table shared by all parsers, and refuses input once too many collide. Map keys are field names. The table is now off
for stored objects. Import keeps one of its own, without the refusal, because with the table off Jackson replaces bytes that are not UTF-8.

The CBOR parser counts a decimal as a level of nesting and the writer does not, and an export adds a level for a reference. The readers now allow one
more. `ValuesSurviveTest` found one more fault while this was fixed: Jackson's quick parser for decimals refuses exponents near 2^31.
