# A controller that listened everywhere answered from another address

Found by tests of 9538fb6a with `--listen 0.0.0.0`, and an `--address` that was not its card's first.

**How it showed.** Behind a firewall, no large pull ended, and hosts denied the tenant's traffic. With none, a restore's hold did not end if a host had been loading.

**Cause.** Linux chose each datagram's source, and hosts take a source for the controller's address.

**Fix.** Such a controller names its own address in each datagram, with `IP_PKTINFO`. It names none while that address is not its machine's.

**Cost.** `BenchmarkPost` measures it: 1.3 to 1.7 µs a datagram on the loopback, against 1.3 to 2.1 without, on a busy machine. A controller that listens at one address sends as before.

**Test.** `TestAWildcardControllerSendsFromItsOwnAddress`.
