# Recent views

This holds.

## The problem

At a round trip of 240 ms, a redraw of 403 parts with `read` took 0.5 s while a colleague edited them, and each step of an unsaved drag 0.25 s. `offline()` was quick, but stood still without a cache file.

## The design

`readRecent` runs an ordinary `Attempt` at the client's `RecentSnapshot`, and skips its commit. A thread renews that snapshot:

1. It notes the time by both clocks, and asks for a read index.
2. At that number, it fetches what recent views have lately read and the cache lacks: values that came withheld, and pulled pages.
3. It fetches the small objects that the changed values have begun to refer to, up to three levels deep.
4. Only then does the snapshot move. Meanwhile the cache keeps the old versions, as for any open view.

An edit that asks for it is a `Draft` at the same snapshot. Nothing else about it differs, since the save validates all that it read.

## Options

| Option | Verdict |
|---|---|
| Read where the cache stands, and only renew the read index | Not built. The cache hears of many changes without their values, which is why `read` takes two round trips below. Each of those would stall a frame |
| Use the cache file's picture for every client | Not built. It keeps the whole cache pushed, so it costs all changes to 2 GB and not those to the display, and transactions wait for it |
| Have the gateway push, as to a watch | Not built. A push does not show that the gateway still reaches a quorum, so it gives no age. It also needs the display's ids at the gateway, up to the limit on watches |
| Run the program's last body again in the background | Not built. It finds exactly what the next redraw needs, but a body that draws would run on another thread |
| Never go back behind any `read` of the client | Rejected. A workstation makes 13 transactions a second, and each would move the snapshot before its values had come |
| A handle that stays current until it is closed | Rejected for the smaller interface. The price is one round trip after a minute without a call |

## Measured

Three nodes and the clients shared four cores of a busy machine, with a proxy that adds 240 ms. So the waits are exact, and the other times are upper bounds. A display of 403 parts was redrawn 50 times a second with an age of 5 s. A colleague moved nine of them a second, and added and deleted one.

| Median / 99th percentile, ms | 8,060 parts, present | recent | 1,209,000 parts, present | recent |
|---|---|---|---|---|
| Bytes, by ids | 490 / 491 | 0.3 / 0.5 | 488 / 494 | 0.3 / 0.6 |
| Typed, by a box query | 497 / 513 | 1.5 / 5.4 | 495 / 500 | 3.6 / 9.9 |
| The same in a session | 502 / 502 | 1.9 / 4.1 | 513 / 752 | 6.0 / 10.5 |
| A step of a drag | 251 / 258 | 2.9 / 11.6 | 250 / 253 | 2.7 / 7.9 |
| Python, by a key | 251 / 505 | 5.3 / 15.4 | 250 / 256 | 4.6 / 9.8 |

One of the 3,487 recent calls waited for the cluster, a step of the drag on the large ship. Recent redraws made 1.6 to 1.9 requests a second, where `read` made 6 for two frames. Both received about 9 kB a second.

The typed redraw on the large ship is nearly all the box search, which passes about 400 leaves: see [opening a zone](opening-a-zone.md#not-built). In a tight loop it took 1.5 to 2.8 ms of CPU, and 3.0 to 4.8 ms in a session. Python has no editing sessions, and so no drag.

## The two slow medians

**A session's box query on the large ship, 6.0 ms.** A profile put 85% in the search. At each entry outside the box it began a new scan, through the union with the unsaved members and down from the root, though most skips land in the same leaf. `TreeScan` now skips within its leaf by a binary search.

| Three alternating runs, ms | Median before | after | Worst 99th percentile before | after |
|---|---|---|---|---|
| Typed, by a box query | 3.9–4.0 | 2.8–3.1 | 7.2 | 7.4 |
| The same in a session | 5.0–5.4 | 3.4–3.8 | 15.3 | 8.9 |

At first an edit's scans skipped that way too. All tests passed, but an edit stores the entries that it passed, and an export has a digest of them. An alternative that 0.6.0 exported would have come in as unverified. So edits scan as before.

**Python, 5.3 ms.** Half is Python's own CPU, 2.1 to 2.6 ms for 403 objects, with no function above a tenth. The rest is five exchanges with the bridge. Asking for the whole result at once saved two, and made no measurable difference. Six later runs gave medians from 4.1 to 5.2 ms. So a Python redraw costs about 11 µs an object, and meets the goal up to about 400 objects.

## What went wrong

An independent model tester ran 7,500 redraws through cuts, lost replies and killed nodes, and found none too old, mixed or behind an own commit. It did find four ways to see a commit that the next recent view then lacked: a session's `offline()` or a `read` that throws, a followed query, the opening of an alternative, and a lock. The first let a `modify` pass without its clash, since a session keeps the newest version shown, and not the last. Each now raises the snapshot's lower bound.

The model test found that a session's `read` may run on an older snapshot than the one at which it is confirmed. The bound is now where the cache stands after the read.

References in plain bytes are recognised only near ids that the display has read. A part that a colleague adds on a shard that the display has never touched costs one wait.
