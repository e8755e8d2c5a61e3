# A limited token's run orphaned an unanswered floating address

Found by a model tester of the clients. 3d0130e caused it.

**How it showed.** The create of a floating address was committed but got no answer. A run with a token limited to groups then said "1 destroyed", and the address stayed attached, in no state. A group went the same way.

**Cause.** The provider took every 403 for the answer to the create's key. But `Token.permits` refuses `take_address` and `create_group` by their kind, before the key is looked up.

**Fix.** With such a token the provider does not ask, and fails. The resource stays in the state until a token without the limit settles it.

**Test.** `TestALimitedTokenForgetsNoUnansweredCreate`.

**Cost.** Such a run fails even if the create was never made.

**Left.** The API is unchanged: a 403 from `Token.permits` neither reads nor uses up the key, so one key can get 403, 200 and 403 from two tokens. Sending that refusal through `once` would mend it, and has not been tried. `TestKnownALimitedTokensRefusalLeavesItsKeyOpen` shows it.
