# A Python factory stamped untouched elements

**Found by** an independent model tester, before any release had it.

**How it showed.** An element's class gained `at = field(default_factory=now)`. A write of another field stored today's time in every old element.

**Cause.** A write decodes the stored object again, to see what is unchanged. That ran the factory again, so nothing was.

**Fix.** A transaction remembers what factories gave for each object, and every decoding of it gets those values. This is about the stored object, so the rule that a written value's origin does not count still holds.

**Cost.** A frozen value that such a factory had a part in is decoded at each read.

**What failed.** A second tester broke the first version, in which the cached copy remembered. A second `put`, or a transaction larger than the cache, got a new copy with new values. A write could store what a factory had given an earlier transaction. And a `MappingProxyType` cannot be copied, so its factory is called again.

**Test.** `test_an_untouched_element_stores_nothing_that_a_factory_gave`.
