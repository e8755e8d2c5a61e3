# A call to ask again was taken for an answer

Found by a model tester, with a mock in place of the operator's resolver.

**How it showed.** After an empty, truncated answer for `tc.gone.internal`, `gone.internal` was said to exist. BADCOOKIE from the first resolver, or a datagram of two bytes, gave the VM the fallback's NXDOMAIN.

**Cause.** The forwarder judged an answer by its code alone, and took any error of reading for the resolver's failure.

**Fix.** Both answers go to the VM, and settle nothing. A datagram that is shorter than a header is passed over, as other junk is.

**Not changed.** A truncated NXDOMAIN under `.internal` still becomes the host's own. Its code is whole, so the VM lacks only the alias that may have led to it.

**Tests.** `TestAnEmptyTruncatedAnswerShowsNoZone`, `TestACallForACookieReachesTheVM` and `TestAShortDatagramEndsNoExchange`.
