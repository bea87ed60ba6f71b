# The object browser named wrong causes

**Found by** an independent model tester.

**How it showed.** An outage was "Access is denied". A bad id or commit got an unrelated message, pasted ids were refused, and versions older than the history were listed.

**Cause.** `WebSession` took every close by the gateway for a denial. `ObjectQueries` passed on refusals meant for the library, and showed whatever a node still had.

**Fix.** A close is an outage unless the gateway gave a reason. The queries check the id, the commit and the start of the history themselves. The page trims what is pasted, shows an error beside its button, and resets its form after Back.

**Cost.** One or two more calls to the gateway for a page of the past.

**Test.** `ObjectPagesTest`. It cannot click or type, so the search box, the button and Back are untested.
