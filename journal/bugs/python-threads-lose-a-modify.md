# Two Python threads of one transaction lost a `modify`

**Found by** an independent model tester. Two workers of one body each added 1 to one object. The commit was confirmed, and held 1.
With tighter timing a put was refused as "not read whole", with the advice to force it.

**Cause.** `modify` was a get and a put, and a put was several calls. Only single calls were serialised.

**Fix.** A lock makes one step of each write. `modify` counts the transaction's writes of its object, and raises `RuntimeError` if there was one while its function ran.
The function runs without the lock, since it may wait for other threads. A copy of Java's guard, which notes the thread that is modifying, was the first idea.
It would have let in a `put` from another thread and a write by the function itself, which are lost in the same way.
Java did lose those, and its `modify` refuses them by the same rule, with `IllegalStateException`.

**Cost.** A counter for each written object. A function that writes its own object is refused.

**Test.** `test_transactions.py`, `test_a_modify_does_not_replace_what_its_transaction_wrote_meanwhile`, and its namesake in `SharedTransactionTest`.
