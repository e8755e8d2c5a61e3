# One slow search of the log of ports locked the operators out

Found by a model tester of the clients, on a log that it had filled with links to one real file.

**How it showed.** `owner --within 1m` ran into its limit of 8 s, and every exact search of the next 35 s was refused as `overloaded`.

**Cause.** The search did end with its caller. But the operators paid for it as a tenant does, with a pause of ten times its length, which is 78 s. Tenants decide how long the log is.

**Fix.** The operators still take one turn at a time, and pay nothing. A loop of their searches can now use one core of a host.

**Left.** A search with no port can still run out of time in a very full hour. It then reports a gap.

**Test.** `TestASearchThatRanOutOfTimeDelaysNoOther`.
