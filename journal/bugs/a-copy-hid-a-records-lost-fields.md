# A copy hid that a record had lost its unknown fields

**Found by** an independent model tester, in the fix for rebuilt nested records.

**How it showed.** A pipe's inlet and outlet both had a newer tool's `coating`. One write rebuilt the inlet without its `UnknownFields`, and copied the outlet into a list. The inlet's coating was lost with no refusal, in Java and Python.

**Cause.** Equal unknown fields were only counted over the whole object, so the copy stood in for the inlet.

**Fix.** They are also counted in each field that holds records. A record that only moved is not missed there, and an exact copy stands for nobody.

**What failed.** The first version skipped the check where no field's count had fallen. A copy within one list keeps the count, which a new case of the shared table showed. A second tester then lost a field under a map's key, which now counts as a place of its own.

**Since then** a list index is a place too: see [a copy in a list](a-copy-in-a-list-hid-a-lost-field.md).

**Cost.** A write compares the contents of nested records whenever one lacks unknown fields that another of its type had. Changing a record as it moves, and putting a new one in its place, takes two `put`s.

**Test.** Five cases of `typed-rules.txt`, from "nor while another record with those fields is copied" on, run against both languages.
