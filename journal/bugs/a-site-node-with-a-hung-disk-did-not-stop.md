# A site node with a hung disk did not stop

**Found by** an independent model tester, from reading.

**How it showed.** With the disk's thread stuck, `SiteServer.close` had not returned after 60 s.

**Cause.** It saved the cache, and waited for that thread, without a limit.

**Fix.** Another thread saves, and is waited for 10 s. The files already survive a crash at any point. A site node that has been removed still waits for the erasure before it says that its cache is erased, but can be stopped meanwhile.

**Cost.** What a sound disk cannot take in 10 s is fetched again after the restart.

**Test.** `SiteServerTest.stopsThoughItsDiskHangs` failed before the fix.
