# Steps of the clocks ended good tokens

A model tester of the core found both faults in the fix that keeps an expired token from coming back. No release has them.

## A brief leap deleted tokens that nobody had shown

**How it showed.** In the case `brief-fast-clock-deletes-unused-tokens`, most clocks were two days fast for 3 s. As they were mended, the leader deleted tokens with a day left.

**Cause.** That leader had not seen the tokens made, so it took any past setting beyond their end for proof.

**Fix.** Only the first time of day that most clocks show after a break in the count is taken so. The steady clock counts on from there.

**Test.** `TestABriefLeapEndsNoTokenAtAControllerThatMissedItsMaking`.

## A token that was made just after a step back had expired at the followers

**How it showed.** In the case `step-back-splits-token`, such a token worked only at the leader.

**Cause.** A follower takes a peer's step back over 2 s late, and so filed the token under the old setting, which had once shown its date.

**Fix.** A version that came up to 4 s before a step counts to the new setting if its date is that of the setting's start. It used to be enough that the setting showed the date at any time, so a token from just before a step back gained the whole step. That is mended too.

**Cost.** A step back of a few seconds can lengthen a token that was made just before it by as much.

**Tests.** `TestAControllerThatFollowsAStepLateEndsNoNewToken`, `TestAStepBackJustAfterItsMakingLengthensNoToken`.
