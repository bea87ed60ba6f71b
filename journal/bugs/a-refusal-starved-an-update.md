# A passing refusal starved an update beside a hot object

**Found by** an independent model tester, in a recorded run. An update of one byte of a 2 MB mesh and of the deck plan ran 54 to 90 times, and failed after 30 s.

**Cause.** Every refusal ends the commit's reservation. The commit is then sent again without one, and loses to the hot object. The next attempt knew nothing of that, and met the same refusal in the same way.

| refusal | what each attempt repeated | now |
|---|---|---|
| The gateway lacks a delta's base, of which it loads at most 1 MiB, or room to apply it | It began with a delta | The later attempts send whole values, under their reservation |
| `OVERLOADED` or `UNAVAILABLE`, while colleagues' commits pass: a full disk or queue, a shard without a majority, a lapsed lock | The back-off began again at 10 ms, so the body ran once for each change of the hot object | After two such attempts, the next come 0.3, 0.9, 2.7 and 8.1 s after the first refusal, and then at half of the time left |
| The cluster has forgotten the client, or cannot check that far back | Nothing: the client mends both at once | Unchanged |

**Fix.** The attempts of an update share their `Refusals`. An update that is refused to the end throws that refusal.

**Turned down.** Keeping the reservation through a refusal would hold up the hot object's writers for as long as a disk is full. Loading larger bases would move the limit, and leave the refusal for lack of room.

**Cost.** An update that is refused for a time, and also loses meanwhile, may take up to three times that long. One that does not lose is sent again as often as before.
A first attempt whose delta is refused still uploads the whole value in vain, which tells the next how long to reserve.

**Wrong guess.** Halving the time left down to nothing let the last attempt run into the deadline, and its exception hid the refusal.

**Left.** No reservation lasts over 10 s, so neither may the upload.

**Tests.** `FewAttemptsTest`. Without the fix, the small edit and the updates that are refused for seconds take more than eight attempts. The tester's program takes 3 attempts and 1.5 s.
