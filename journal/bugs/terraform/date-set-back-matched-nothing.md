# `if_taken` and `since` matched nothing after the date was set back

Found by a review of the change that brought marks. No release had it.

**How it showed.** In a test of the API, the date was set back by an hour. A real cluster needs its date to have stood for a day first, or it dates the earlier times anew. For an address that was taken in the hour before, an edit with the `taken` that had just been read was refused as "released, and taken again". So was the lift of such a quarantine by its `since`.

**Cause.** The API turned the date into a time. Once the date has been set back, one date stands for two times, and it chose the later.

**Fix.** The edit compares the two times by their present dates. A mark still always matches its own object.

**Test.** `TestADateThatWasJustReadMatchesAfterTheDateWasSetBack`.

**Cost.** Two holdings of one address whose dates are the same to the millisecond count as one, as they did in 0.6.0.
