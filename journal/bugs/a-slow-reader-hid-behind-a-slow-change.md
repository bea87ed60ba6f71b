# A slow reader hid behind a slow change

**Found by** CI: `StarvedWorkstationsTest` failed once [changes went first](../decisions/changes-go-first.md). Beside starved machines the others' median change took 63 ms, where three times the usual 19 are allowed.

**Wrong guess:** that the new rules had made it worse. Without them that seed gave 58 against a usual 23, and five other seeds were no better. The usual time had shrunk, and the test's limit with it.

**Cause.** A slow holder may take four times its limit while only slow requests wait for it. When a quick request waits, that patience ends, and the time counts as a round, which a pause must follow.
But a quick change often waited behind a slow writer's deferred commit, which in turn waited for a slow reader. `Reservation.slowOneAhead` stopped at that commit. So the reader kept its patience, and no pause followed. A trace showed the plan held for up to 2 s on end.

**Fix.** It looks past a slow commit, to the holder that this waits for.

| the others' median change, in simulated ms | seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Without changes going first | 58 | 29 | 32 | 32 | 50 | 53 |
| With that | 63 | 24 | 34 | 31 | 23 | 32 |
| And this fix | 27 | 21 | 27 | 24 | 26 | 28 |

**Cost.** Slow readers get their strict limits and their pauses in this case too. What that costs them was not measured.

**Tests.** `ReservationsTest.aSlowReaderGivesWayAsSoonToAQuickChangeThatWaitsBehindASlowOne`, and `StarvedWorkstationsTest`, which is unchanged.
