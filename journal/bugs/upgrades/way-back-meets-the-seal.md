# The way back left stores read-only

Found by a test of 0.6.0's upgrade, on the real programs.

**How it showed.** After the manual's restore with 0.5.0, no guest could start, and the old agent could not look after those that ran.

**Cause.** The seal and the renewed guests outlive the new agent, and only the new program can end them. The manual gave no such step, and no test went back.

**Fix.** "Go back" in upgrade.md stops the guests and unseals the stores first, and reboots the hosts. Going back thus costs each guest a boot. An old release cannot be taught otherwise.

**Test.** `make test-upgrade-0.5.0` and `-0.6.0` follow that section, and then boot an old guest and a new one.
