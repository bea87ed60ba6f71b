# A nested default was stored unasked

**Replaced by [a nested record carries its own absent and unknown fields](../decisions/records-carry-their-own-gaps.md).**

**Found by** an independent model tester in Python, and a model review of the manual and the journal in Java.

**How it showed.** `replace(valve.flange, bolts=8)` stored the defaults of a newer class, and the older tool could then no longer change the object. Java stored a nested `@MayBeAbsent` field's 0, or an `Optional`'s null, in every write.

**Cause.** Python kept absences on the instance, which `replace` drops. Java kept them only for the object itself.

**Fix.** A default stays absent if every stored record lacks it that the written one may replace. A field or a map's key says which that is. In a collection an unchanged element answers to its equal, and any other to those that are gone, or to all if none is. Where they disagree the default is stored, since that is the value which the program gave. Unlike the merge of 0.4.0, this moves no stored value between records. The code is `NestedAbsences` and `_replacement.py`.

**Taken back for collections.** That pairing was a guess, and it [did move a stored field](stored-nested-field-moves-to-a-neighbour.md) and [lose a new one](new-element-loses-its-factory-value.md). [A narrower rule](a-default-was-stored-though-nobody-set-it.md) came later.

**Left as it is.** A Python default reads in place of an absent field: declaring one asks for that, as `@MayBeAbsent` does. Any object with a `@Fallback` record's fields reads as that record, because an object does not name its interface. It cannot be changed that way. A nested record that is copied into a new object stores its defaults.

**Cost.** A Java write of an object with nested absences walks both values again, and compares the elements of collections unless they are flat and alike. That was not timed. No format changed.

**Test.** `python/tests/typed-rules.txt`, which `TypedRulesTest` and `test_typed_rules.py` both run; `AbsentFieldsTest`; and `VersionsPropertyTest`, which passed with 300 families.
