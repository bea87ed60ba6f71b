# A save clashed again and again until its object was called hot

**Found by** running the scripted simulations on other seeds. `SavesBesideThePlanTest` demands that an edit is saved within four tries, and took five or six on each of ten other seeds.

**Cause.** `EditReserver` reserved what a try had clashed on only if the gateway had called it hot. Until then each try was left to chance, and a 40 ms edit seldom outlives an object that changes every 20 ms.

**Fix.** It also reserves an object that two refusals in a row have named, as `Reserver` does for updates. Seeds 1 to 12 pass.

**Cost.** A program that clashes twice on one object, and tries again within half a second, holds up that object's writers for one try.

**Test.** `SavesBesideThePlanTest.anEditReservesWhatItHasClashedOnTwiceThoughThatIsNotHot`.
