# One controller's clock revived or deleted tokens

[Bug 9](../../bug-numbers.md), and the trail of [bug 72](../../bug-numbers.md). Found by a model tester of the code against its libraries, and one of the clients.

**How it showed.** With one follower's clock an hour back, an expired token opened a port, and an expired join token got the authority's key. With it two days ahead, `token create` deleted valid tokens on every replica, and made a token of 2 s last two days.

**Cause.** Whichever controller took a request judged expiry, and dated the command, by its own wall clock. Creating a token deleted those that had expired by that date.

**Fix.** Voters tell each other their wall clocks five times a second, and each uses the median (`controller/clock`). That dates commands, sets a new token's end and judges expiry. No command's date deletes a token. The leader logs the deletion once the token's time has run out on the boot clock too, so even a lone controller's clock cannot delete one early, or bring back one that ended while it ran. The trail names every token that is deleted or revoked, where it named ten.

**Test.** `time_test.go` runs real controllers with one clock set wrong. `clock_test.go` and `token_test.go` cover the parts.

**Cost.** A 9-byte message between controllers five times a second, and a new command. Expired tokens leave `token list` at once. A token that ended while all controllers were down stays until its whole life has elapsed again; until then it is refused by the time of day alone, which on a lone controller is one clock. So is the time for the 200 ms before a controller that has just started hears its peers. Of two clocks the later counts.

Rejected: a time in the state that never goes back. One reading from the future would then end every token, and stop the time, for good.
