# A Python factory stamped untouched elements

**Found by** an independent model tester, before any release had it.

**How it showed.** An element's class gained `at = field(default_factory=now)`. A write of another field stored today's time in every old element.

**Cause.** A write decodes the stored object again, to see what is unchanged. That ran the factory again, so nothing was.

**Fix.** The cached copy of an object remembers what factories gave for each class, and every decoding of it gets those values. This is about the stored object, so the rule that a written value's origin does not count still holds.

**Cost.** A second read of the same version gives the same time, as it did for frozen classes.

**What failed.** A second tester broke the first version in three ways. A second `put`, or a transaction larger than the cache of copies, got a new copy with new values, so the transaction now passes them on. And a `MappingProxyType` cannot be copied, so its factory is called again.

**Test.** `test_an_untouched_element_stores_nothing_that_a_factory_gave`.
