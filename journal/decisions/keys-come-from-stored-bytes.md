# Keys come only from stored bytes, and `get` refuses a member that shows another

**This holds.** It closes what [a constructor changes a key](../bugs/a-constructor-changes-a-key.md) left open.

## The problem

One program's constructor turns a drawing's number to upper case, and another stores `d-1`. The first reads `D-1`, and its query for `D-1` finds nothing. No writer can index what another program's constructor will do.

## The rule

`get` and `find` refuse such a member. `modify` reads it, and so stores the key. A watch's `Change.value` refuses it too, by [the definition that it brings](../bugs/a-change-was-unchecked-in-an-outage.md).

The first version refused in views of the past too. An independent model tester showed that a baseline could then never be read again, since nobody can mend it.
Such a view now gives the member, and from then on refuses queries of that index. A query that comes before the `get` still goes by the stored keys, as it does in the present.

## Options

| Option | Result |
|---|---|
| Compare the keys of the stored bytes with those of the value | Wrong: it refuses a program that only lacks an indexed field, rounds a number or reads a fallback |
| Look at the table's definition in every `get` | A second look-up in each warm read of a member |
| Decide once, when the member is decoded | Wrong once an index is added or dropped, since the cached value outlives that |
| Note which fields a constructor changed, by path | Needs paths for every collection, and misses a sort that changes no key |
| Encode the constructors' arguments and their results, and compare keys between those two | Chosen. Both lack the same fields and round alike, so only a constructor makes them differ |

The first read of a member compares each record's accessors with its constructor's arguments, by identity, and notes the arguments where they differ. Encoding every member again, as at first, made that read up to seven times slower.
Only if a field differs in content does the cache keep an `AlteredMember`, whose `get` needs the definition. Looking that up each time made such a warm read take about 490 ns and not 60, on a busy machine, so a view remembers the last one.
Offline, without the definition, the member is given: no query of its table is answered there either.

Python compares a member with its encoding once for each version. For one that its class alters, each `get` asks the bridge. Its `modify` mends keys alone, and needs `force=True` if other fields change too, as any write of such an object does.

The [costs](../measurements/what-the-codecs-rules-cost.md) are measured apart.
