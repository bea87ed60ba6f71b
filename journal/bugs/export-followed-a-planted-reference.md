# An export followed a group's reference to another ship

**Found by** a developer, beside [the same fault in a copy](copy-followed-a-planted-reference.md).

**How it showed.** A group stored the frigate's id in its own ship, as raw bytes. The firm's `export --root ferry` then had the frigate in it.
Reading the code found three more ways: a member's mark brought another ship's table definition, a planted definition brought its members, and `keelson query` followed both fields and entries.

**Cause.** The tools took an id for proof that its writer could read the object.

**Fix.** `AreaBounds` has the rule. A reference out of an area is followed only if everyone may read its target. A table's entry for an object elsewhere counts only if that object names the table.
Export says what it left out, and `--follow AREA` takes it. `query` refuses such a field, and names the object to begin at.
A group is now told of a grant to everyone as such, so that its own export takes the catalogue. Nodes of 0.7.0 do not say that, and it then needs `--follow`.

| option | why not |
|---|---|
| Follow what the area's writers may read | A group whose right was withdrawn has left its ids behind, and nothing records past rights |
| Look who wrote the object last | The firm's next edit keeps the planted id, and the history ends |
| Refuse the export | Any group could stop the firm's exports |
| Declare the target deleted | An import would break the firm's own references without a word |

**Cost.** Where the firm itself refers from an area to a private object, the file is importable only with `--follow`. Nothing can tell that reference from a planted one.
A program still follows references with its own rights. So does a copy to outside all areas, whose result then counts as the firm's.

**Tests.** `AreaPlacementTest`: `exportOfARootTakesNothingOfAnotherAreaThatAGroupRefersTo`, `exportTakesWhatEveryoneMayReadAndTheAreasThatItIsToldToFollow` and `toolsBelieveNoTableOfAGroupAboutAnotherShip`.
