# One dead TCP connection keeps a host dark for minutes

[Bug 48](../../bug-numbers.md). Found by a model tester of leases.

**How it showed.** A host's open connection to a controller stopped passing packets, while UDP and new connections worked. Its next pull hung, and the host went dark.

**Cause.** A pull has no deadline, so that a slow one is not begun again, and answered pings were taken for progress. The dialer with keep-alives was not the one that the daemon used,
and keep-alives do nothing while a request is unacknowledged.

**Fix.** There is one dialer. It probes each second, and the kernel ends a connection on which nothing has been acknowledged for 2.5 s. A slow controller's kernel still acknowledges.
A failed request also closes the idle connections, each of which would take as long to find dead.

**Test.** `TestADeadConnectionEndsAndASlowOneDoesNot`.

**Cost.** A pull begins again after a cut of 2.5 s.
