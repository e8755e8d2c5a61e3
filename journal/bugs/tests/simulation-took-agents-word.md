# The simulation took an agent's word for its fences, and excused early sheds

Found by a model's review of what release 0.4.0 had weakened.

**How it showed.** Two mutants that counted a witness without its fence passed the tests of fences and witnesses, and one script was written to catch them. A shed had no least delay.

**Cause.** `checkVouch` asked the agent what it had acknowledged. That left out what it had really sent, and all that earlier agents on its machine had.

**Fix.** The simulation reads each acknowledgement as it leaves a machine, and keeps the most that each witness has ever said. A vouch is judged by that. So is each loss: the witnesses that have not acknowledged the fence must be no majority.
It also notes from the filter since when each tenant has been behind, and fails any shed within a second of that, at a faulty host too.

The bench gave hosts that return cold 3.75 ms each, if that came to over 5 s. No promise says so, and they have 5 s again.

| excuse that stays | its promise | the test of the case just beyond it |
| --- | --- | --- |
| A tenant is shed while its own snapshot is slow. | A slow host denies only that tenant. | `TestSlowLoadsExcuseOnlyTheTenantWhoseSnapshotTheyHoldUp` |
| A tenant is shed whose changes need several strides. | The same | `TestSlowPullsExcuseOnlyATenantThatNeedsSeveralStrides` |
| A faulty host sheds a tenant that is behind. | No needless drop holds between healthy hosts. | `TestNothingExcusesAnEarlyShed`, `TestOnlyAFaultExplainsAShed` |
| A shed tenant's grant waits 30 s more. | Bounded wait | `TestOnlyAGrantMayWaitForAShedTenantsLoad` |
| A wait counts from vouches that may have been forgotten. | Bounded wait | `TestOnlyAMajorityThatForgetsItsVouchesLengthensAWait` |
| A sender whose move turns cold loses packets. | No needless drop excepts moves. | `TestALiveMoveExcusesOnlyWhatItsHandoverEnds` |

**Cost.** The simulation opens each acknowledgement once more.

**Test.** Those above, and the mutants `fence-skipped-and-counted` and `shed-at-once`. A witness that claims a fence which it lacks is caught only once it vouches, so `fence-skipped-and-sent-as-known` still needs its script.
