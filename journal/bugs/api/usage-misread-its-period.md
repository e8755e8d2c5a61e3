# `usage` misread some periods

Found by a model tester that held the manual against the real programs.

**How it showed.** `--from '1-Mar-2026 UTC'` gave local days. A time that the clocks show twice was refused with a list of forms that had the one given. The API read `from=0001-01-01T00:00:00Z` as the start of this month.

**Cause.** `-2026` was taken for an offset, after which a zone's name is dropped. The flag replaced every cause with its own. Go's zero time also stood for an absent parameter.

**Fix.** The hyphens go before zones are looked at, the flag keeps a cause that is specific, and the API looks at whether the parameter was sent.

**Still open** (`unknown-tz-is-utc`). Go takes a `TZ` that it cannot load, such as `CET-1CEST`, for UTC, and does not say so. To refuse those would also stop scripts that rightly set `UTC0`, so it was not tried. The report states its period.

**Test.** `TestEverySpellingOfADayMeansAllOfIt`, `TestARefusedBoundaryKeepsItsCause`, `TestUsageFromTheYearOneIsNotThisMonths` and `TestKnownAZoneInTheFormOfPOSIXIsTakenForUTC`.
