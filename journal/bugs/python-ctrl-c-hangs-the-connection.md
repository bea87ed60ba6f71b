# Ctrl-C could hang a Python connection

**Found by** an independent model tester.

**How it showed.** After about one Ctrl-C in 500, no call was answered any more, or the thread was taken to be inside a body.

**Cause.** `KeyboardInterrupt` could leave a `Future`'s lock held, and the reading thread then waited for it. The mark of a body was set outside its `try`.

**Fix.** The pipe's threads take no lock that the program takes: answers come through a `SimpleQueue`. A thread of its own writes the calls, so an interruption cannot cut a line either, which used to end the connection.

**Cost.** One more thread for each connection. A read of one object was no slower in one run of `python/benchmark.py`.

**Test.** `test_watches.py`: `test_a_connection_outlives_an_interruption_at_any_point`.
