# A tool changes only objects that it reads whole

## The problem

Up to 0.4.0 a write by an older tool was merged with the stored object. The merge matched each written record with a stored one, by instance, `@Key`, position
or value, and copied over what the tool could not see. Every round of testing found edits that it matched wrongly, and each fix was another guess. At 0.4.0
thirteen programs still showed a silent change: renumbered fittings swapped their heat numbers, a reversed laminate kept its metals in place, a `HashSet`
shuffled a route, and a pressure that nobody had stored read as 0.

## The rule

A tool changes only objects that it reads whole, and Keelson invents no value. Nothing is matched. [The manual](../../docs/develop/schema-changes.md) has the cases.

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

A set, and a map whose keys are not text, is 3 bytes longer than before. An object of an earlier format that those tags would take past the size limit is written without them, and stays unstated.

| option | why not |
|---|---|
| Tag only sets, and take every other array for a list | Every set that was ever stored becomes a list, which its own program may not write |
| Let the object's version say whether its plain arrays are lists | `UnknownFields` carry an old array into a new object, where it would become a list that nobody had declared |
| Tag lists and sets, and leave unstated arrays plain | Simpler, since no array depends on the version. But each row of a `double[][]` of three columns grows from 28 to 30 bytes, and a mesh near the size limit could no longer be written back |

## The finer points, and what was tried for each

A first trial had only the core. Trying to break it found the points below. Softer rules were tried too, and each gave wrong data: keeping the fields that looked
unchanged, keeping an object's own unknown fields unasked, allowing any `delete`, and leaving old sets writable.

**Unknown fields** belong to the Java class that read them. The stored name would not do: a newer class of that name may declare one of them, and the object would get the
key twice. The object's own unknown fields cannot be omitted by `put`, since `new Pipe(..., UnknownFields.NONE)` in an `overwrite` would silently drop a field that
arrived meanwhile. A nested record's can, since leaving an element out is an ordinary edit.

**`forcePut`** takes records that were read in part only from the version that it replaces, which it knows by length and checksum. The trial took them from anywhere, which
was a way to copy another object without its unseen fields.

**A list that is read as a set** is refused at any length. The trial let lists of fewer than two elements pass, so a test with small data would not have shown the mismatch.

**Old arrays as sets** (`OldSets`). The write must stay unstated: had it become a set, the next tool could have shuffled it. The hard case is one field with many arrays, such as a trip
out and its return, where "the elements that stay" needs to know which array became which.

| check | fault |
|---|---|
| Some old array of the field agrees with the new one | A `HashSet` that gives the return trip the order of the trip out passes |
| Equal arrays cancel, and the rest must agree | The same, once the trip out is removed |
| Every old array agrees with it | Right, but refuses any edit beside two opposite trips |
| **Instances that are passed on answer for their own arrays, and every other old array must agree** | Chosen. It refuses only when opposite arrays are both rebuilt, or one is removed and the other rebuilt |

The property test found that `Set<Set<X>>` mixed both levels in one comparison, and refused an unchanged copy. Reading the code found two more: a set instance that was put into a new record
became a stated set, and in a recursive record an absent set became an empty unstated array.

**Spelling** (`Spellings`). An import stores `0.1` as a double, exactly as a tool with a `double` does. A `float` must read it whole, and would write 0.10000000149.

| option | fault |
|---|---|
| Call it rounded | A program with one version could not write what it imported |
| Write the float's exact value | The `double` tool sees its number change |
| Write every float as its shortest decimal | It changes what float tools stored before, and prints every float of a mesh |
| Refuse an object with both forms of one float | 0.4.0 stored such objects for programs with one version |
| **Write a value in the form that the passed-on record, or else the replaced object, has for it** | Chosen. A float that is carried into another object outside its record, or through `forcePut`, gets its exact value |

**Absent fields.** A copy of an object would have stored 0 for a `@MayBeAbsent` field, so the instance remembers what was absent. An empty `Optional` needs no such entry.

**Older Jackson.** Numbers of over 64 bits and text with U+FFFD went through Jackson's parser, which was set up with a feature of 2.20. The codec now reads both itself, and Jackson reads only other programs' CBOR.

## Tests

`VersionsPropertyTest` generates families of records, derives five tools from each, and has them edit the same objects. Its model predicts each refusal, so a needless one fails as a wrong
write does. The exception is a rebuilt set beside old arrays, which may be refused. Eight checks were removed one at a time (lists as sets, old order, spellings, absence, the instance table, rounding,
constants, omitted unknown fields), and the default 16 families caught each.
A run of 500 families passed: of 360,000 steps, 193,000 stored or deleted, 97,000 were refused as predicted, and 70,000 met an object that the tool could not read.

## Cost

`objects` went from 9,512 lines to 7,281. `./keelson bench-records calls` gave the same times as 0.4.0 within the noise of a busy machine, in multiples of its floor:

| 0.4.0, now | first decode | `put` | `modify` |
|---|---|---|---|
| a part | 6.8, 4.2 | 21, 22 | 19, 18 |
| 24 attributes | 1.9, 1.5 | 6.8, 6.9 | 5.8, 4.8 |
| a mesh of 9 KB | 3.3, 3.1 | 24, 27 | 14, 14 |
| a mesh of 1 MB | 1.9, 2.4 | 5.0, 6.6 | 4.7, 8.2 |

The cases that the rule touches, in thread CPU time, as the best of the rounds in 2.5 s. Both versions ran at once on two cores each of a machine with a load of 60, so only factors of two count.
An earlier run at half that load had the large current mesh at 0.44 and 0.64 ms to get, and 2.7 and 2.8 ms to modify.

| 0.4.0, now | first `get` | `modify` |
|---|---|---|
| A constructor's `HashMap` of 24 | 13, 4.6 µs | 23, 12 µs |
| `Set.copyOf` of 24 | 5.2, 3.2 µs | 12, 8.7 µs |
| 25,000 points of 850 KB, current tool | 1.1, 0.8 ms | 4.3, 2.8 ms |
| The same, with an absent field | 1.1, 0.8 ms | 5.5, 4.7 ms |
| The same, and the tool lacks `z`, now with `UnknownFields` | 18, 14 ms | 430, 34 ms |
| The same, short decimals read as floats, points passed on | 13, 22 ms | 385, 147 ms |
| The same, points rebuilt | 13, 16 ms | 744, 100 ms |
| 100,000 short decimals as a `float[]` | 0.56, **2.8** ms | 40, **76** ms |
| 10,000 old sets without `@Unordered` | 3.8, **16** ms | 10, **90** ms |

The `float[]` took 18 ms to get while each element was printed to find its shortest decimal. Decimals of up to six digits are now recognised by arithmetic.
Old sets cost two table entries each, until their field is marked.

## An independent model review

It read the codec against each sentence of the rule, and wrote a fuzzer of its own, whose oracle has its own CBOR parser and compares the stored bytes before and after each write.
Seven versions of each of 1,450 random families of records copied, rebuilt, shuffled and edited objects, half of which the jars of 0.4.0 had encoded. Some objects of each family then went through export and import.
In 340,000 writes it found no dropped field, reordered list or invented value, no needless refusal of a marked one-version program, and no difference after an import. It found the first fault below once
it mixed both spellings of a float and made real edits. Reading found the rest. A test or a program showed each before it was fixed.

| fault | now |
|---|---|
| The forms of a float were dealt out in turn across the whole object. With `web` stored as 0.1f and `flange` as 0.1, editing `web` turned `flange` into 0.10000000149 | Each path of field names and map keys keeps its own forms. If an array's count of that value changes, all get the short one |
| A set or record that was passed on settled its array. So `new Route(new HashSet<>(old.stops()), old.stops())`, which keeps the previous value beside the new one, shuffled an old list | A rebuilt set may contradict a settled array only if one unsettled array has all the elements in question, in the new order |
| Unknown fields could move from a `Limit<Integer>` to a `Limit<String>` | Their owner includes the type arguments |
| In another program's CBOR, a write turned the key 1 into "1" and a simple value into a number, and dropped a repeated key and any tag but the outermost. Jackson shows none of these | The bytes are walked without Jackson, and such an object is read in part |
| A sorted map whose keys compare as equal was called "not well-formed" | The refusal names the field and the key |
| The test for renumbered keys passed at 0.4.0, since it had no `@Key` | It has one, and fails there |

Large imported objects, with a heap of 512 MB on four busy cores, second of two runs:

| object | before | after |
|---|---|---|
| 900 nested records of 2 KB, each with a `float` read from 0.1 | `get` ran out of memory: each level copied its bytes | 0.4 s to `put` |
| 60,000 rebuilt old sets that share two elements, one removed | 28 s to `put` | Refused before comparing, naming the mark |
| 1.5 million short decimals as a `float[]` | 4.9 s to `put` | 2.2 s. Exact floats take 0.05 s |
| 500,000 old sets of three, passed on | `put` ran out of memory | It still does. It takes 4 s in 700 MB |

Left as they are, since the rule calls them spelling: -0.0 becomes 0 through a `BigDecimal`, and the two spellings of a float can change places within one array that is edited.
Refusing either would stop a program with one version of its records.

An old array of pairs that is read as a `Map` was at first left too, as "a map's order". But one tool's `double[][]` polyline is such an array, and another's `HashMap<Double, Double>` would shuffle it.
Its keys now count as an old set, and the same mark frees a one-version program. The property test reorders maps too.

Instances that were read in part from a watch, `changes`, `versions`, `asOf`, the cache, the offline view, a session and the transaction's own write were all refused in another connection. So were an `overwrite` and a `redo` after a field had arrived.
The review did not fuzz recursive records, references or indexes, and used no data that releases before 0.4.0 wrote.

## A second independent model review

It read the first review's fixes and the guard for maps, and found one fault. A list of pairs that was read as a `SortedMap` could be passed on in a new record, which stored it sorted, as a set.
The original was safe. Such a map is now refused wherever it is stored, as a set already was.

Before that fix, the first fuzzer ran 150 new families, with 35,000 writes and no finding. A new one had four versions of a recursive record rebuild and shuffle 4,000 trees, with sets of references, maps with reference keys,
maps in sets and sorted maps. Three in four trees had unstated arrays. None of the 12,000 writes that were accepted changed anything but the edited field. Undo gave back the exact bytes after an older tool's write and after `forcePut`,
and refused after a later change. An index could not be changed or deleted under another key type. Old maps within four bytes of the size limit stayed writable and guarded.

The guard for maps has a cost for programs with one version and no `@Unordered`. Of 300 `Map<Integer, Integer>` that 0.4.0 encoded, adding a key through a `HashMap` was refused for 35 to 45, and an unchanged write
by a record with `Map.copyOf` for 255. Sorted maps and `LinkedHashMap` copies never were. Recursive records that the jars of 0.4.0 wrote were not tried, nor data of earlier releases.

## Left to do

- A write decodes the stored object again, although `modify` has just read it. The cache could say that it was whole.
- The codec is still in one package with the API. `Binder` makes `Ref`s and `Index`es and they hold codecs, so parting them needs a factory between the two.
