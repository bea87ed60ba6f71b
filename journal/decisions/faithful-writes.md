# What is written is what is read

Four wrong answers of `29d122c` had one root: the typed layer took a record for plain data, and a record has code.

## Constructors that change values

A constructor turned a stored bore of 2 into 50.8 and set the unit to mm. The merge compared the written record with the constructor's output, saw no change in the
bore, and kept the 2. It did store the unit, as a default for a missing field. So the two fields came from different states.

| option | outcome |
|---|---|
| Keep every stored field that the program left alone, defaults too | Right until the program edits one of two fields that its constructor ties together |
| The same, and write all fields if the result does not read back | Right for the writer. A client with another constructor reads values that no `put` wrote |
| **Store what the record holds. Only a value that its type alone explains, such as a rounded number, counts as unchanged** | Chosen |

There is one exception. If a constructor sorts or filters records that have unknown fields, and the program leaves that field alone, the stored list stays, provided that
it reads back the same. The tool cannot see what the order or the dropped records mean.

A constructor that always converts cannot be stored faithfully at all, since it runs again at each read. Each write reads its own value back, and refuses one that differs.

## Constructors that keep a mutable copy

The cache shared one decoded value among transactions, `TreeMap` and all. Refusing such records would stop programs whose defensive copy is ordinary Java. A record's
fields cannot be replaced after construction either. So the value is checked once after decoding, and if any collection in it is not of a class known to be immutable, each
`get` decodes its own. The check reads fields and not accessors, which may return copies.

## A rename that reads as zero

A missing field and an unknown field are each normal. Both at once are either a rename, or a removal and an addition, and the bytes cannot say which. It is now an error
for numbers and flags, whose defaults pass for real values. Text reads as null and a list as empty, as before.

The first version broke plain additions. A third version of a record sets its new number and leaves the second version's at zero, which a merge does not store. The second
tool then sees one missing and one unknown. So a merge that adds a field now stores null for the numbers that are still absent, which reads as absence does.

## References that cannot be followed

A reference's type was bound when it was first followed, to allow for cycles. The first write of a type now binds all that it can reach. Reads do not, since such objects
may be stored already, and `as` can follow their references.

## The property test

`TypedWritesPropertyTest` generates and compiles 30 families of nested records, each in two versions, with and without such constructors. On `29d122c` three of its four
properties fail at the first family: a bore that is written as 0.1 mm reads back as 2.54, and emptied collections outlive an abort.
