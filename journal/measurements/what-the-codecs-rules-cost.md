# What the codec's rules cost

[`CodecCosts.java`](CodecCosts.java) times a first `get` of a cached object, a warm one and a `modify`, on 10,000 objects. A nested object has eight records that end with `UnknownFields`.
Run it in a built checkout of either release: `java -Xms8g -Xmx8g -XX:+AlwaysPreTouch -cp "target/lib/*:testkit/target/classes" CodecCosts.java 1024 15 21`.

It compares 0.6.0 (`4de1b10a`), the rules as first built (`dd4f750a`), and those with a cheaper check of members (`6620d42a`). Each had eight cores of an otherwise idle virtual machine with 32 (AMD EPYC).
Three runs were made in turn, with 7 rounds, and three side by side, with 15. The ranges cover all six, in nanoseconds. The same code varies up to twofold there, so a tenth cannot be seen.

| object | first `get`: 0.6.0 | first built | now | warm `get`: 0.6.0 | first built | now |
|---|---|---|---|---|---|---|
| Flat | 1,261-2,632 | 965-1,461 | 939-1,752 | 30-44 | 25-42 | 26-49 |
| Nested | 2,101-3,895 | 2,362-3,508 | 2,446-3,668 | 27-49 | 28-40 | 28-39 |
| Nested, each lacks a field | 5,483-6,803 | 5,388-7,145 | 5,603-8,559 | 29-45 | 30-38 | 29-44 |
| Nested, each has an unknown field | 3,638-6,535 | 4,138-5,782 | 4,269-7,057 | 30-45 | 30-38 | 30-48 |
| Table member | 2,185-3,152 | 2,855-4,796 | 2,590-3,547 | 29-42 | 29-46 | 29-50 |
| Member, nested records lack a field | 4,137-5,458 | 9,026-11,556 | 4,641-8,006 | 30-37 | 32-36 | 30-48 |
| Member whose constructor trims a field | 2,309-3,476 | 16,255-21,797 | 5,789-7,698 | 29-41 | 38-53 | 36-53 |
| Member whose constructor copies a list | 2,306-3,154 | 3,234-5,273 | 2,818-4,691 | 29-32 | 30-55 | 31-54 |

- **Warm reads** show no difference beyond the noise, except for a member that its constructor alters. That takes about a fifth longer, since the cache keeps it inside an `AlteredMember`.
  One whose constructor copies a list may be a tenth slower too. The slowdown of three times that a busy machine had shown did not come again, even before the change.
- **A member's first read** is still slower than in 0.6.0: by about a fifth, and 2.5 times if its constructor alters it. It was 1.3, 2 and 7 times.
- **`modify`** is as before within the noise, and four times faster where nested records lack a field (54,000-86,000 → 12,000-21,000).

## The causes

The first read encoded each member again, and compared that with the stored bytes. A missing field or a changed one made them differ. Then came a second read by reflection, a second encoding, and two trees for each index.
Now [the read itself compares](../decisions/keys-come-from-stored-bytes.md) each record's accessors with its constructor's arguments. Only an altered member is encoded, and only indexes over a changed field are looked at. These two steps were not measured apart.

## A write that adds references

Whole transactions on a new client, which put eight references into each object, in microseconds. Each target [must now have existed](../decisions/references-need-a-target.md).

| targets | 1 object: 0.6.0 | now | 500 objects: 0.6.0 | now |
|---|---|---|---|---|
| cached | 2,560-2,861 | 2,581-3,112 | 4,496-5,637 | 5,405-6,229 |
| not cached | 1,403-1,516 | 1,776-2,362 | 3,967-4,467 | 6,637-8,801 |

A cached target costs about 0.2 µs. One that is not cached costs a fetch. Nothing was changed here. The rows cannot be compared with each other: the first follows a large prefetch.

## A cache that is too small

With the arguments `32 3 3`, three runs in turn, members whose nested records lack a field do not stay cached, and are decoded again and again.
Their "warm" reads took 617-685 ns in 0.6.0, 2,024-2,559 as first built, and 848-939 now. That would explain why an earlier attempt with a small cache timed out.
For members that are trimmed they took 34-40, 105-130 and 68-95. Other objects that lack a field took 592-716, 847-1,178 and 847-1,118, and that is not explained.
