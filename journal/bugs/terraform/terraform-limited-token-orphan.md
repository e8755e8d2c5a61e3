# A limited token's run orphaned an unanswered floating address

Found by a model tester of the clients. 3d0130e caused it.

**How it showed.** The create of a floating address was committed but got no answer. A run with a token limited to groups then said "1 destroyed", and the address stayed attached, in no state. A group went the same way.

**Cause.** The provider took every 403 for the answer to the create's key. But `Token.permits` refused `take_address` and `create_group` by their kind, before the key was looked up. So one key could get 403, 200 and 403 from two tokens.

**Fix.** Once the state is revised, that refusal goes through `once`, and is the answer of a key that has none. Of another token's answer, the limited one learns only the gist: `already_applied`, or the refusal's code. On `already_applied` the provider fails, and the resource stays in the state until a token without the limit settles it.
At first the provider had a list of those kinds, and did not ask. That left the API wrong, and failed even if the create was never made.

**Tests.** `TestALimitedTokensRefusalIsItsKeysAnswer`, `TestALimitedTokenLearnsOnlyTheGistOfAnAnswerThatItMayNotAskFor`, `TestALimitedTokenForgetsNoUnansweredCreate`, `TestALimitedTokenSettlesACreateThatHasNotArrived`.

**Cost.** Such a refusal takes up a key, as others do. Until an upgrade is finished, it ignores the key as in 0.3.0.
