# A nested record carries its own absent and unknown fields

**This holds.** It replaces the pairing of old records with new ones in [nested defaults](../bugs/nested-default-is-stored-unasked.md) and [rebuilt records](../bugs/rebuilt-record-loses-unknown-fields.md).

## The problem

To know which fields a write may leave absent, 0.6.0 worked out which stored record each written one replaced: by place, by equal content, and by who passed on whose `UnknownFields`.
Each repair added a case. A model's study ran 3,000 random puts against an oracle, and 57 stored something wrong without a word.
The plainest: a record is rebuilt without its unknown fields and happens to equal its neighbour, so it is taken for that neighbour, moved.

## The rule

- A nested record keeps its absent fields if the program passes on the record or its `UnknownFields`, into any place, version or object. Any other is new, and stores every field.
- A written record is an *outsider* unless its `UnknownFields` were read from the very bytes that the write replaces. Beside an outsider that lacks them, a stored record's unknown fields must visibly still be there: the record is unchanged, or they are in its place.

Places and content are still compared, but only to allow or refuse. They never decide what is stored.

## Options

| Option | Result |
|---|---|
| The study's prototype: unknown fields count as kept wherever they are passed | None of 3,000 wrong, but two older tests failed for a real gap. A put gives a record's `UnknownFields` to a sibling and rebuilds the owner without them, and the owner silently loses them |
| Beside an outsider, a changed record must keep its place | Closes that gap. Chosen. A set has no places, so a tree in sets could never gain a child below a node with unknown fields. Outsiders *inside* the changed record therefore do not count against it |
| One `UnknownFields` for each nested record, as in the prototype | Not built. A record with nothing to carry needs only to say which bytes it came from, so all of a type in one object share one instance. The object's own stays `NONE` unless a nested record has unknown fields |
| Treat every record from an earlier version as lacking | Refuses a drag, which puts values made from its first read. So an outsider may stand for a stored record with the very same unknown fields, each source once |
| An exact matching for those outsiders | Not built: quadratic for many equal records. Two greedy passes can refuse a safe put from an earlier version that both moves and changes records. The random test found that at seed 122. `modify` never meets it |

Java lost 676 lines and gained 337. The study expected 560 out and about 50 in: the difference is the gap above. In Python 364 went and 357 came, since notes on records and the refusal below are new.

## Python's factories

The study would refuse every unchanged value from a `default_factory`. That breaks `modify` on each old object of such a class.
The very value that a read gave is known by identity, so it stays absent, as before. Only an equal value that cannot be traced is refused: a copy, a flag, or the program's own. 0.6.0 stored those unasked.
An object's own field whose factory gives another value each time, as `uuid4` does, is still stored as the program saw it.

## The price

A record that is rebuilt without `UnknownFields` stores its defaults, also in its old place, and so do the copies that a constructor makes.
A put of a value from another version is refused if it removes a record with unknown fields and keeps one without.

`RandomPutsTest` and `test_random_puts.py` follow each record through random edits, and demand the exact result or a refusal that the rule explains. The [costs](../measurements/what-the-codecs-rules-cost.md) are measured apart.
