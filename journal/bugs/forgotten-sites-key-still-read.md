# A forgotten site's key still read

**Found by** an independent model tester.

**How it showed.** After a restore, `site remove` knew no such site, while its certificate read everything.

**Cause.** A restore forgets the sites, and only following the feed checked the list.

**Fix.** A site's certificate opens a session only while the database lists the site. `site remove` also takes a site that only the folder knows. Revoking sites at the promotion would have kept them from being added again under their names.

**Cost and limits.** One droppable field in peer protocol 8.

**Test.** `PromotionTest.aSitesKeyOpensNothingUntilTheSiteIsAddedAgain`.
