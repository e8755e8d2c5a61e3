# A mutant of names was no longer caught

Found by a failure of `make mutants` in CI.

**How it showed.** The simulation passed with the resolver's look at its filter taken out.

**Cause.** The resolver now also doubts a name when an update rebinds its address, and that alone kept the promise in those runs.

**Fix.** The mutant removes both guards, and the simulation must catch it as before. A second mutant removes only the look at the filter, and a unit test must catch that.

A deletion later got a third guard, which the first mutant removes too. A second reading found that no mutant then held the other two guards singly, so each now has one.

**Test.** The mutants `names-address-not-checked`, `names-filter-not-asked`, `names-rebinding-ignored` and `names-deletion-ignored`.
