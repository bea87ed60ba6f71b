# Python could not read Java's map of characters

**Found by** an independent model tester.

**How it showed.** A `Map<Character, Integer>` raised `WrongTypeError` as a `dict[str, int]`.

**Cause.** Java stores it as pairs, and Python expected an object wherever keys are text.

**Fix.** Such a `dict` reads either form, and a write keeps the form that is stored.

**Cost.** None.

**Test.** `test_classes.py`: `test_a_map_of_characters_is_a_dict_and_keeps_its_form`.
