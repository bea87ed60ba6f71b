# An independent test of recent views, cold queries and the object page

A model tester that wrote none of the code read each change, and then used it by the manual on real nodes with TLS, on four cores.

## Recent views

Four viewers were 60 ms away: a plain one, one with a cache file and a watch, one with a cache of 60 kB, and one that followed a query. A colleague beside the nodes moved stock within a table, and raised a counter.
The link was cut, replies were lost, the leader was killed, frozen and isolated, and all nodes were killed. A second run added a site node, which was frozen, cut off and killed.

Of some 25,000 redraws, none was older than its age by the colleague's acknowledgements, showed a mix, went back, or hid an own commit. That includes 15 commits that were resolved after a doubt. About 560 drags with `writeRecent` were saved, and the table and its sum stayed right.
Apart from the smallest cache, about one redraw in a hundred took over 50 ms, faults included.

| find, in 3413b60d | kind |
|---|---|
| A view of a colleague's new alternative said that it "has been merged or dropped" | wrong answer |
| A session showed a change by `offline()`, or by a `read` that threw, and then the older value by `readRecent`. A `modify` was saved with no clash | missing clash |
| 12 redraws were behind what a followed query had reported | broken promise |
| An edit under a fresh lock clashed with a change from before the lock | needless clash |

All four came of one gap: something had shown a later commit, and had not told the recent snapshot. They were fixed in 02c90410, and the scripts and the run without a site node then passed.
A take-over or a restore under a recent view, and a laptop's sleep, were not tried.

## Cold queries

607 queries of a table, an index and a set of up to 30,000 members were compared with a plain list in the same view. None differed.
They were ranges in both directions, keys, boxes and whole scans, by `toList`, `limit` and iterators. They ran in reads, recent views, snapshots, past views, updates, open transactions, edits and offline, on new caches of 700 kB and 40 MB.
Meanwhile a colleague split and joined leaves, `site preload` ran, and the leader and the site node were killed. Round trips were not counted.

## The object page, and the labels of edits

The page's own script searched a table of 3,000 members, for 2,574 keys of 13 types. It found exactly the right members, except for the `double` 4.9E-324. It refuses dates, as the manual says. It ran in Node.js, and not in a browser.

Labels survived a crash of all nodes and a wiped disk, and 0.6.0's `log` read those commits. Two labels that differed only after 100 characters were both listed.
