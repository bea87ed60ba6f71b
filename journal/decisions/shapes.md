# Field names in each value, or stored once

A stored part is 1.8 times its positional size, and servers, disks, links and caches all pay for that. The cause seemed to be its field names.

## The trial

`1cd9d6d` stores shapes once, and `cee02c0` takes them out again. A value is `[2, fingerprint, values]`, with each record an array. Its shape is an object under a root
named after the fingerprint, which a writing transaction creates if it is missing. A program with the same shape reads by position and skips the merge without a look. Any other
fetches the shape and expands the value to format 1. Old values open as before.

The times are from `./keelson bench-records codec calls --cache-mb 256`, one run of each side by side on four cores of a busy machine.

| bytes a value | positional | format 1 | shapes | format 1, deflated | shapes, deflated |
|---|---|---|---|---|---|
| part | 213 | 383 | 283 | 162 | 151 |
| 24 attributes | 437 | 443 | 421 | 192 | 191 |
| mesh | 9,615 | 9,101 | 7,881 | 6,955 | 6,610 |
| order | 643 | 939 | 800 | 171 | 166 |
| counter | 8 | 24 | 19 | 5 | 4 |

"Deflated" is a page of up to 64 values or 64 KB at the fastest level.

| ns for a part | format 1 | shapes |
|---|---|---|
| first decode | 732 | 631 |
| `create` | 737 | 769 |
| `put` of other values | 1,683 | 635 |
| `modify` of one field | 1,963 | 1,650 |

We had expected shapes to come near the positional size. Names are only 100 of the 170 bytes between the two. The rest are the heads of items, the tags of references,
enum constants by name, and the fingerprint. The keys of an attribute map are data, and stay.

## What it broke

- `Document.decode` is documented to read a value with neither classes nor a connection. It can no longer, and nor can bytes be copied to another database.
- The shapes show among the roots. Importing an export into a database that had the same shape was refused, because the root existed.
- Seven tests of `objects` and six of export and import failed. Some only pin the format, and the trial left export, watches and `begin` without a way to fetch or publish a shape.

Two more follow from the design, and were not run. Undoing the commit that first used a shape would delete it, and with it the meaning of every later value. And an older tool that
is offline could not read a cached object whose shape it had never fetched.

## The choice

Format 1 stays. Shapes save 26% of a part and 5 to 21% of the others, and make a `put` 2.6 times as fast. For that every value would depend on a second object, in each path that reads,
copies, restores or undoes. Each fault above can be mended, but only with a kind of object that users cannot see or undo, and that every cache holds whole.

Compressing a page saves twice as much, and leaves the two formats within 7% of each other. It works below the API, where a value still says what it is. That is the place to save these bytes.
