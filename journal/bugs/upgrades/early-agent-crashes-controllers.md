# One agent that restarted early made every controller panic

Found by a test of 0.6.0's upgrade, on the real programs.

**How it showed.** With one new agent running, all three controllers panicked on a nil map at each start, and the upgrade never ended.

**Cause.** The renewer made its map of keys when the epoch changed. An imported state has hosts and keys, but publishes no epoch until the upgrade's command, and the renewer tested for that only after it had opened the requests.

**Fix.** It drops what has arrived while there is no epoch, as the lanes do. Pulls were refused already, and requests for keys wait for a read. It costs nothing.

**Test.** `TestNoDatagramIsActedOnBeforeTheUpgradeHasFinished` sends every kind of datagram from every host. `make test-upgrade` keeps an early agent running.
