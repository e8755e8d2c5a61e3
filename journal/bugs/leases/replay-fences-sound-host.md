# Copies of old requests get a sound host fenced

A fault of the fix of [bug 64](../../bug-numbers.md), found by a model tester of that fix.

**How it showed.** The network delivered late the requests that a host had sent while it was dark. It was renewing every second, and was shown without a lease, and then fenced.

**Cause.** A request that says "dark" was ordered only against others that say so.

**Fix.** One that is over a second older than the host's newest request of any kind is ignored.

**Test.** `TestCopiesOfOldRequestsDoNotMakeAHostDark`.

**Cost.** None.
