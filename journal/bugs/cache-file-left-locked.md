# A cache file stayed locked after a failed `connect` (K30)

**Found by** an independent model tester.

**How it showed.** `connect` failed on a full disk. With room again, that file was "in use by another client" for the life of the process.

**Cause.** The file was locked, its first bytes could not be written, and nothing closed it. So too if reading its directory or loading its pages threw.

**Fix.** Each step of opening closes what it has opened, whatever is thrown.

**Test.** `FailedOpenTest`.

**Cost.** None.
