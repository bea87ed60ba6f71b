# A silent second site held up every program's start

**Fixed. Found by** an independent model tester, whose commands failed while the mirrors were frozen.

**How it showed.** A client was given both sites' addresses, as the manual advises. While one site was silent, connecting took 9 to 17 s. With a shorter timeout it failed, and said that a good node "holds another database than the other addresses do".

**Cause.** A client without a cache file takes a database at once if that lists most of its addresses. Only the main site's nodes counted, and three of six are no majority. So it waited to hear whether the silent ones held another database.

**Fix.** The mirrors count too. The welcome names them already.

**The price.** None measured. Such a start takes 10 ms if the client dials the main site first, and 0.3, 2.2 or 4.2 s if it first dials one, two or three silent mirrors, as with any silent address.

**Test.** `SilentSiteTest`.
