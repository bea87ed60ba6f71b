# Lists and sets in an export

**The problem.** Under [the typed rule](typed-rule.md) a stored array is a list, a set, or says neither, and that decides who may change it. Export format 2 has one kind of array.
After an import every list would have said neither, so an older tool that reads it as a set could have dropped elements from it. One object can hold all three kinds.

| option | why not |
|---|---|
| Wrap every list and set, as `{"$list": [...]}` | The simplest, but every script that reads a list from an export or from `get` breaks, and each point of a mesh grows by 10 bytes |
| Let the header's version say that plain arrays are lists | `get` prints no header, and a line that is moved to another file would silently change its meaning |
| Leave the value as it was, and list the sets' paths beside it | Breaks no script. But a path is as long as its depth, and an edit by hand shifts the indexes onto other arrays |
| **A key on the line, `"arrays": "lists"`, and `$set` for sets** | Chosen, and the only one built |

A line that mixes lists with arrays that say neither has no such key, and wraps its lists. Exports 1 and 2 had reserved every key that begins with `$`, so the
reader needs no version: all formats are one grammar. A wrapper doubles the nesting, so the parser's limit is doubled, and the encoder enforces the real one.

Numbers are not marked. A decimal 0.1 comes back as the double 0.1, which every type that read the one reads whole. `ValuesSurviveTest` shows that by deleting all that it imported, which
only a tool that reads an object whole may do. `ArrayKindsTest` has 3,000 seeded objects with every mix of the kinds, and each kind nested to the limit, come back with the same bytes.

## Cost

Seconds for the whole command, one run each, with one node and the command on four cores of a machine whose load was above 30. So differences of a fifth are noise.
Each export was compared with its input. An object has a set of three strings, a list of points and a reference.

| input | 0.4.0, import / export | now, the same file | now, with lists and sets | size with them |
|---|---|---|---|---|
| 1,000 objects of 4 points | 1.5 / 1.1 | 1.6 / 1.3 | 1.8 / 1.4 | +12% |
| 400,000 of 4 points | 7.6 / 3.2 | 8.7 / 3.8 | 7.7 / 3.2 | +12% |
| 40 of 100,000 points | 8.4 / 4.6 | 6.7 / 5.5 | 10.2 / 4.8 | +0% |

The meshes' import with lists was the worst run. The key may follow the value, so each array is copied once into a list after parsing. That was not profiled.
