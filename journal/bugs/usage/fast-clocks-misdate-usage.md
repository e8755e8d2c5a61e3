# Clocks that were fast for a while misdate usage

Found by a model tester of the core, with the case `brief-fast-clock-bills-deleted-vm`. [The cluster clock](../../decisions/cluster-clock.md) has closed it.

**How it showed.** Most controllers' clocks were 50 s fast for 15 s. A VM that was deleted after they were mended was billed for a time after its deletion.

**Cause.** Sheets are dated by the agreed time. Those of the 15 s lie 50 s too late, and nothing more is recorded until the true time has passed them. By reading, the seconds that are billed did pass, and the gap that is named is as long as the time that is lost. Both are in the wrong place.

**Tried.** The tester blamed the sheet that claims the leap as a gap. With `longestClaim` under the leap, the test's VM was still billed for 18 s after its deletion, as before: the early sheets stay, and count once their time comes.

| rejected, on paper | why |
| --- | --- |
| Displace the early sheets by a higher rank | They hold bytes that hosts have been told are booked, which would be lost with no mark. And if it is the step back that is wrong, true sheets go. |
| Record nothing for a while after a leap | That hides only the leaps that are shorter than the wait. |
| Keep to the steady clock | A leap that mends a slow clock would then never be followed. |

A cure must write those sheets again at their true times, with the questions that they hand over.

**Test.** `TestKnownClocksThatWereFastBillAVMAfterItsDeletion`.
