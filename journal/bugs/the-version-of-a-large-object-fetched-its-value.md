# The version of a large object fetched its value

**Found by** one failure of `HiddenPartsTest.theVersionOfALargeObjectDoesNotFetchEachNewValue` on a loaded machine, in which one value of 200 kB came. That run was not repeated, so it is not known which of these two it met.

| cause | fix | test |
|---|---|---|
| `version` remembered that an object is no index only if it had fetched the value to tell. If the value was at hand, the next change was fetched | It remembers that of any large value | `HiddenPartsTest.norDoesThatOfOneWhoseValueWasAtHand` |
| Once the object counted as hot, each read asked for its newest value with the read index | A read that wants only the version of such an object does not treat it as hot | `HiddenPartsTest.norDoesThatOfOneThatChangesAllTheTime`, which received 5.8 MB before |

**Cost.** Such a read may run twice, like any read of an object that has just changed. An update still reserves the object, and gets its value with the grant.
