# A Python field that equalled its factory's value was not stored

**Found by** a model review of the fix for [new elements](new-element-loses-its-factory-value.md).

**How it showed.** An older object lacked `by`. Ann put it with `by="ann"`, which her `default_factory` also gives. The field stayed absent, so Bob's factory would read it as `"bob"`.

**Cause.** That fix spared the object's own fields, so that older programs could go on changing the object. But the values cannot say whether Ann meant that name or only passed it on.

**Fix.** One rule at every depth: what a factory gives is no constant, and is stored. Empty collections and constant defaults stay absent.

**Cost.** Once such a class has written an object, an older class without `UnknownFields` is refused a change of it. That is a refusal, where the other choice loses a value silently.

**Since then** only the program's own values are stored, because this rule [broke a promise](a-default-was-stored-though-nobody-set-it.md).

**Test.** `test_an_object_keeps_a_value_that_its_factory_also_gives`, which failed before the fix.
