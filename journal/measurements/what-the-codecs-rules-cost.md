# What the codec's rules cost

[`CodecCosts.java`](CodecCosts.java) times a first `get` of a cached object, a warm one, and a `modify`, on 10,000 objects with a cache that holds them. A nested object has eight records that end with `UnknownFields`.
Run it in a built checkout of either release: `java -cp "target/lib/*:testkit/target/classes" CodecCosts.java`.

## Three runs each, in turn

0.6.0 against 0.7.0 with all the rules, on four shared cores at a load of about 60. No quiet machine was free, so only large differences count. The ranges, in nanoseconds:

| object | first `get` | warm `get` | `modify` |
|---|---|---|---|
| Flat | 1,523-2,407 → 2,004-2,648 | 52-55 → 48-52 | 5,061-7,366 → 5,098-5,691 |
| Nested | 3,238-4,989 → 3,898-4,989 | 57-60 → 58-60 | 5,847-7,276 → 6,351-7,005 |
| Nested, each lacks a field | 7,858-11,235 → 9,616-11,664 | 73-75 → 70-83 | 111,925-158,256 → 26,399-31,014 |
| Nested, each has an unknown field | 4,984-7,436 → 7,236-9,246 | 65-73 → 66-69 | 26,526-32,472 → 16,057-28,395 |
| Table member | 3,380-4,474 → 4,813-5,411 | 59-63 → 65-68 | 6,528-10,276 → 9,148-11,275 |
| Member, nested records lack a field | 7,225-8,624 → 13,379-17,193 | 73-77 → 80-86 | 81,405-120,709 → 20,217-23,618 |
| Member whose constructor trims a field | 3,765-4,493 → 26,616-28,486 | 56-63 → 142-203 | 9,193-11,372 → 8,326-11,754 |

Warm reads of other objects are unchanged. Those of members were about a tenth slower in each run, though they run the same code as the others, and three times slower if a constructor alters the member. Both miss the aim of no slowdown.

## An earlier single run

0.6.0 against 0.7.0 when rules 4 and 7 had just been built, on four shared cores at a load of 45. So a difference of a tenth says nothing. Nanoseconds:

| object | first `get` | warm `get` | `modify` |
|---|---|---|---|
| Flat | 2,022 → 2,535 | 54 → 61 | 5,385 → 5,651 |
| Nested | 3,407 → 5,755 | 55 → 60 | 6,132 → 7,640 |
| Nested, each lacks a field | 9,379 → 10,503 | 75 → 78 | 101,295 → 22,752 |
| Nested, each has an unknown field | 5,475 → 9,755 | 70 → 74 | 28,103 → 30,838 |
| Table member | 3,982 → 4,816 | 63 → 66 | 12,803 → 10,180 |
| Member, nested records lack a field | 6,501 → 14,375 | 76 → 86 | 80,973 → 19,133 |
| Member whose constructor trims a field | 3,689 → 28,384 | 60 → 494 | 10,186 → 11,763 |

The last row's warm read looked the table's definition up each time, which a view now does once. A member's first read pays for the check of its keys, most where its encoding is not what is stored.

## A cache that is too small

The first attempt had 20,000 objects and a cache of 64 MiB, on a quiet machine, with 60 s for a run. 0.6.0 took 43 s, 56 s and over 60 s. All three runs of 0.7.0 were cut off, so they gave no figures.
In 0.6.0's runs the values with absent fields did not stay cached, and their "warm" reads took 800 to 1,200 ns. The likely cause is that each such read of a member repeats its check, but that was not confirmed.
