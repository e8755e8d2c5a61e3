# The forwarder altered or lost valid messages

Found by a model tester of release 0.4.0, on the real programs.

**How it showed.** Records with backslashes changed, some valid records and cut datagrams gave `SERVFAIL`, and an empty EDNS option 19 got `FORMERR`.

**Cause.** The DNS library parsed and packed each message, which is no round trip.

**Fix.** The host reads the header, the question and the EDNS size, and relays the bytes. The library's server parses a query before any handler sees it, so two small loops took its place.

**Tests.** `TestQueriesAndAnswersPassUnchanged` and `TestADamagedQueryGetsAWellFormedAnswerOrNone`.

**Cost.** None known.
