# A full stack or heap left the client wrong or frozen (K45)

**Found by** an independent model tester.

**How it showed.** A body recursed along a chain until its stack overflowed. Afterwards the cache trusted stale copies and an update lost a colleague's change, or the client's lock
stayed held and every call hung. A body that filled the heap left the client offline for good.

**Cause.** The cache and the connection are changed on the application's threads, and an `Error` can strike at any call or allocation. `Cache.thin` had told the gateway to forget objects
that the page still showed. `ReentrantLock` delays an overflow until it has taken the lock. `SocketLink.flush` kept its turn to write. Each timer set the next, so one failure ended the chain.

**Fix.** Three rules, each in one place.

- `Headroom` uses up some stack before the client's lock is taken, and twice as much at the start of a call. So an overflow nearly always comes before anything has changed, and cleaning up has room.
- `Session.runInOrder` stops using the connection when an error leaves it, which needs no memory. The cache then stands still, so what it holds stays true. The next tick freezes every page,
  makes the cache's books anew and opens a new session, and is repeated if that fails too.
- One `Watchdog` thread repeats a tick that is overdue. A tick connects if nothing else has.

**Wrong guesses.** Replacing the cache, as after a restore, would have ended open transactions and made unsaved edits unsavable. Emptying it would have cost an offline laptop all its objects. Recovering in the
failing thread needs the memory that is lacking. The first version passed all three programs, and then a test that fails each step in turn found one more dead end: `Gateways` cleared its list
before it filled it.

**Test.** `ErrorsTest`, which overflows the stack at every depth of a read, and fails each of the first 30 steps of a reconnection.

**Cost.** 64 calls of a small method each time that the client's lock is taken, and about 10 KiB more stack for each call. One more thread in a process that has clients. After an error the cached pages are checked again, as after any lost session.
