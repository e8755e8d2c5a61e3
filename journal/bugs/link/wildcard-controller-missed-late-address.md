# A controller that listened everywhere missed an address that came after its start

Found by a test of the [fix of its datagrams' source](wildcard-controller-answered-from-elsewhere.md), before its release.

**How it showed.** Each controller's `--address` was added to its card 2 s after its start, as a routing daemon would. Behind a firewall, a large list was then never enforced, and 220 of 729 allowed packets arrived.

**Cause.** The controller looked only once at whether the address was its machine's, and took it for a router's.

**Fix.** Each sender looks again when what it found is a second old. That also covers an address that leaves, from which nothing can be sent.

**Cost.** A reading of the clock for each batch, and with `--listen 0.0.0.0` one short-lived socket a second for each busy sender.

**Test.** `TestAWildcardControllerFollowsAnAddressThatComesAndGoes`.
