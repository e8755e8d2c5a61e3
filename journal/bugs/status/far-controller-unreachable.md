# A sound controller 180 ms away "cannot be reached"

Found by a model tester of health. 0.3.0 has it too.

**How it showed.** `status` failed for ever, and so did the manual's `status --wait`, while that controller followed the log and answered.

**Cause.** A roll call dials anew, which takes three round trips, and gave that 500 ms.

**Fix.** A member has as long to answer as to apply a commit, 1.5 s. Each is asked at its own pace, so a silent one leaves the others their second look.

**Test.** `TestACheckupReachesAMemberThatIsFarAway`.

**Cost.** `status` takes 1.5 s, not 0.5, while a controller is paused or cut off.
