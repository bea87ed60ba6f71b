# A tool changes only objects that it reads whole

## The problem

Up to 0.4.0 a write by an older tool was merged with the stored object. The merge matched each written record with a stored one, by instance, `@Key`, position
or value, and copied over what the tool could not see. Every round of testing found edits that it matched wrongly, and each fix was another guess. At 0.4.0
thirteen programs still showed a silent change: renumbered fittings swapped their heat numbers, a reversed laminate kept its metals in place, a `HashSet`
shuffled a route, and a pressure that nobody had stored read as 0.

## The rule

A tool changes only objects that it reads whole, and Keelson invents no value. Nothing is matched. [The manual](../docs/develop/schema-changes.md) has the cases.

A write reads the stored object with the tool's own record, and notes the first thing that the value does not hold (`Loss`). If there is one, the write is
refused. Instances that were read in part are kept in a weak table by identity (`GapTable`), so that no copy of them is stored. `Written` applies the rule.

## The stored form: typed format 3

An array is a list, a set, or *unstated*: from an earlier release or an import, where it may be either.

| format | an object has it if it holds | array without a tag | tag 258 | tag `0x4B46` |
|---|---|---|---|---|
| 3 | a list or a set | list | set, or the pairs of a map | unstated |
| 2 | otherwise, an empty number | unstated | | |
| 1 | none of these | unstated | | |

So each tree has exactly one form, and `Document.decode(bytes).encode()` gives the bytes back, which export relies on. In a `Document`, `Document.list()` and
`Document.set()` make arrays that say what they are, `isList` and `isSet` ask, and a plain `ArrayNode` is unstated. One object can hold all three kinds.
An export must carry all three, and the plain arrays of export formats 1 and 2, and of files that people write, must stay unstated.
The `[key, value]` pairs inside a map's set are lists, and are also read if they are unstated.

| option | why not |
|---|---|
| Tag only sets, and take every other array for a list | Every set that was ever stored becomes a list, which its own program may not write |
| Let the object's version say whether its plain arrays are lists | `UnknownFields` carry an old array into a new object, where it would become a list that nobody had declared |
| Tag lists and sets, and leave unstated arrays plain | Simpler, since no array depends on the version. But each row of a `double[][]` of three columns grows from 28 to 30 bytes, and a mesh near the size limit could no longer be written back |
