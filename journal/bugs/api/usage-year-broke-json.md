# A report of usage from before the year 0 was not JSON

Found by a model tester of the API.

**How it showed.** `GET .../usage?from=0000-01-01T00:00:00%2B01:00` succeeded, with a body that was not JSON. So did `to=9999-12-31T23:00:00-01:00`.

**Cause.** A report states its period and its gaps in UTC. An offset can move a time out of the years 0 to 9999, which are all that RFC 3339 has, and the encoder failed after the status was sent.

**Fix.** Either end is refused as `invalid` if it is outside those years in UTC.

**Test.** `TestUsageRefusesAYearThatItCouldNotState`.
