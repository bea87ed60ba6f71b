# A redo kept ids that 0.5.0 gave up

**Found by** a model review of the code against 0.5.0's Javadoc. An edit put a port and a starboard hanger on the chosen pipe, and a later edit removed one. A colleague chose another pipe.
The redo removed a hanger of that pipe, and this could be saved. 0.5.0 refused the redo, and said that it would.

**Cause.** [An earlier fix](redo-handed-an-id-to-another-object.md) replaced 0.5.0's rule by one that compares fields, and lets those that all the objects share change freely. It was meant to be stricter, but was also wider. A shared field can be just what the objects stand for.

**Fix.** 0.5.0's rule is back as the limit (`Sources`, `ShiftedLists`, `Creations.keepsPositionsIn`). The comparison of fields can now only take an id away. So no redo hands out an id that 0.5.0's Javadoc rules out.

The first version compared only the values that objects had when the body ended. An independent model tester broke it with hangers that are created with their frames and then renamed. As in 0.5.0, the value at creation now counts too.

**Turned down.**
- 0.5.0's rule alone, which is less code. It turns the refusals of `RedoIdsTest` [back into wrong saves](no-rule-for-ids-suits-every-body.md).
- The digest of all reads as the limit. It is short, but also refuses a body that only reads more, which 0.5.0 allows.

**Cost.** About 250 lines. As in 0.5.0, a route that loses an obstacle and changes its legs loses their ids, and so do changed labels whose list has shifted. Two tests had demanded those ids, and now demand what 0.5.0 did.
An edit with several new objects of a type again keeps about 50 bytes for each thing that it read. After a restore, a changed object counts as shifted, since its old value is gone.

**Test.** `RedoSourcesTest`. Its first eight cases pass on 0.5.0, and six of them failed before this fix, as did the two with renamed hangers.
One comparison ran 1,500 random bodies on all three versions. Before the fix, 137 kept an id that 0.5.0 gave up, and now none does. None lost an id that both others kept. In 111, 0.5.0 keeps an id that is still refused. The tester's own 1,500 bodies now show none beyond 0.5.0 either.
