# An ID token worked twice after the date was set back

Found by a review of the clients, with a controller whose date was 20 minutes ahead.

**How it showed.** An ID token was traded, the date was mended, and 20 minutes later the same ID token gave a second token.

**Cause.** It was remembered for the time that it had left by the wrong date, and judged later by the right one.

**Fix.** It is remembered for its whole life, from `iat` to `exp`, plus the margins. That depends on no date of the cluster's.
A mark of the latest end that has been forgotten would also cover a date that is later set too far back. It was rejected, since one wrong date ahead would then shut everybody out until that date.

**Cost.** An entry stays for up to the ID token's age, and five minutes, longer.

**Test.** `TestAnIDTokenSignsInOnceThroughLoadsAndRestores`.
