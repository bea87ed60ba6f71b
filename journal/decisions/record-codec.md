# Records straight from bytes

## The problem

At `29d122c` a value went through a Jackson tree in each direction, and every `put` went through the merge. `./keelson bench-records` put a part of 383 bytes at
24 times a hand-written positional codec, and its `put` at 52 times.

All figures are single runs on eight pinned cores of a 32-core machine with other work (load 15 to 45). Absolute times moved by a factor of two between runs,
so each is given with the floor that ran in turn with it. A ratio is good to about a third.

## What was done

| step | a part | against the floor |
|---|---|---|
| `29d122c` | encode 1,734 ns, decode 2,290 | 24 and 24 |
| Bindings read and write CBOR in place, with reflection (and no check that a write reads back) | 761 and 913, on a slow run | 3.7 and 2.2 |
| A method handle for each record and direction, with that check | 750 and 851 on the next, and 217 and 229 on a quiet one | 2.6 and 1.4; 2.9 and 2.1 |
| No merge if the program's types hold all that is stored | `put` from 11.5 µs to 1.3 to 1.9 | from 52 to 10 |
| A write buffer for each thread, and surrogates sought only beside a `?` | `create` from 1,070 ns to 700 | from 6.6 to 4.7 |
| An object's own fields merged on the bytes (`FieldMerge`) | `modify` by a tool that lacks a field, from 32 µs to 3 to 5 | |
| Trees built without Jackson, and fewer of them | the same for a nested field, from 52 µs to 18 to 26. The release took 18 | |

Nearly all of the gain is from dropping the trees. We had expected more of the method handles. What they do buy is the check that a write
[reads back](faithful-writes.md): the handle passes the record's values to its constructor again and compares, which the compiler removes for a plain record. With
reflection that check is a decode and a second encode. Handles are made only after 1,000 uses, since a tool may have hundreds of types.
Generating classes was not tried: Java 21 has no API for it, and it would need a library.

Jackson still reads any form of CBOR that this library does not write. The new writer must give the old one's very bytes, because an export tells a typed object from plain
bytes by writing it again. Comparing the two on random values found that a decimal's digits take eight bytes from 2^31 and not 2^32. `ValuesSurviveTest` found an exponent that overflowed.

## What failed

- Inlining the commonest items (`Items`), and reading a number without a branch on its width, gave nothing that the noise did not hide. `Items` stays because it has the rules for null in one place.
- Stepping over small integers without decoding them: 5.5 ns each before, 5.8 after. Removed.
- The benchmark's first floors were up to four times too slow, because ten contestants evicted each other's values. They now warm up first.
- `put` stays at 10 times the bare codec, and 4.7 times that codec on the byte layer. About half of it is the walk which proves that the stored value has nothing
  unknown, and costs as much as decoding. A field whose bytes are unchanged skips it. [Shapes](shapes.md) would have ended it, as would a cache that remembers the answer.
- `drift --typed` costs a workstation 1.6 to 1.9 times what bytes do, in runs of 25 s. Its application threads cost 1.4 times, and the rest is the collector and the compiler. Its parts are one `Blob` each,
  so the codec has little to save there.

## An older tool's instances

Unknown fields [follow the instance](older-tools.md), so each record that holds any needs a weak reference. They were in a concurrent map with a reference queue. They now go into a log,
which reads sweep a little at a time, and are hashed only when a write asks. Records of types that hold nothing unknown are left out.

| scattered reads in a full 2 GiB cache | `29d122c`: `get`, worst pause, all pauses | now |
|---|---|---|
| A current tool | 7.4 µs, 96 ms, 1.4 s | 2.4 µs, 67 ms, 0.13 s |
| One that lacks a field | 7.7, 156, 3.1 | 2.8, 100, 1.2 |
| One that lacks a nested field | 9.9, 777, 8.8 | 3.2, 164, 2.0 |

The heaps were 6 and 4 GiB. With a cache of 512 MiB the worst pauses were 27, 152 and 347 ms. A current tool's value dies young, while an entry and its bytes must survive one collection to learn that their record
has died. We found no way around that: a record has no room for a pointer, and an instance may outlive its object, its cache entry and its transaction. Keeping only the unknown part
would make the survivors smaller, and was not built.

## Geometry

- Arrays and `EnumSet`s can be changed, so each `get` decodes its own. They are stored as lists, so a field can change between the two.
- A tool with floats was refused when it dropped one point and moved another, since the moved point's other coordinates might have been anyone's. An edited element is now paired with the
  stored one that shares most of its rounded numbers, and lookalikes by their neighbours. A wrong guess moves digits below a float's precision, so it no longer refuses. Whole numbers still do: they may be ids.
- A merge takes several frames for each level. Work on a value more than 64 deep starts again on a thread with a large stack. A merge at the limit of 999 takes seconds, as it is quadratic in the depth.
- A `@Fallback` is never stored. If it could be, a tool that swapped two fields would turn an unknown constant into the fallback without a word.
