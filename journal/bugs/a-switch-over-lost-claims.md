# A switch-over lost claims, and accepted mirrors that could not serve

**Fixed.** An independent model tester found the first by reading, and a simulation then showed it.

**How it showed.** The link failed as the sites swapped, and a take-over finished the switch-over. It lacked two of 21 acknowledged claims.

**Cause.** The switch-over held only commits, and judged the second site by the commit number. Claims, baselines, revocations and other changes have none.

**The fix.** Those are held too, and the sites swap only once the second has an entry from after the hold began. After the swap, the old site's gateways are refused them.

**The second fault** came with [the rule that a mirror's log waits for its replicas](../decisions/a-mirrors-log-waits-for-its-replicas.md). A tester's program switched over to mirrors that held everything, with minutes of backlog on slow disks. The swap then waited behind that, and neither site served. A switch-over now goes by what most mirrors have *applied*, and refuses such a site with nothing changed.

**The price.** Claims and administration wait for as long as commits do. The hold lasts up to one more report of the mirrors.

**Tests.** `UnfinishedSiteChangeTest.aTakeOverThatFinishesASwitchOver...` and `SlowMirrorsTest.aSwitchOverToMirrors...`. The first passed on the old code while it cut the link only for later messages, since the claims were already on their way.
