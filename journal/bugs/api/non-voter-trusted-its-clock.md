# A non-voter's fast clock outvoted a lone voter's

A model tester of the core suspected it from the code, and the case `non-voter-trusts-own-clock` showed it.

**How it showed.** A non-voter's clock was a day fast. It answered a live token with a 503, though the only voter accepted that.

**Cause.** Each controller added its own clock to the voters', and took the later of the middle two. Beside one voter that was its own. Beside three, it and one fast voter made a majority.

**Fix.** A non-voter leaves its own clock out once it has heard an odd number of voters and there are no others. It still breaks a tie of two, and stands in for a voter that it has not heard.

**Cost.** Beside a lone voter whose clock is slow, a non-voter is now slow too.

**Test.** `TestANonVotersClockOutvotesNoVoter`.
