# The bench's tests failed on a busy machine

[Bug 83](../../bug-numbers.md). Found in [runs of CI](../../decisions/ci.md).

**How it showed.** A bystander's change took 292 ms with no strain seen. Under more load, six healthy leases were lost and a change waited 8.7 s.
On two cores, with eight tests at once, two or three of five failed in each of two runs.

The first failures left no record, so their causes are inferred from failures of the same kinds. All that we traced were the bench's, and none the product's.

| cause | fix | test |
| --- | --- | --- |
| Four clusters ran at once on any machine, and starved each other. | One runs for each four cores. | |
| A stall was seen only if it filled a fifth of half a second. | Each is measured, in every part, behind the goroutines that wait to run. | `TestOnlyDenseStallsCountForMoreThanTheirLength` |
| A host whose worker stood still for seconds counted as healthy. | Its lost lease makes the run inconclusive. Only its own agent's absence counts. | `TestOnlyItsOwnAgentsLongAbsenceExplainsALostLease`, `TestAWorkersStallIsMeasuredAndLeavesTheRunInconclusive` |
| A stall carried a change into a later fault, whose wait was then a breach. | The stalls before a fault extend its reach, and the run is inconclusive. | `TestOnlyAStallBeforeAFaultCarriesAChangeIntoIt` |
| A stall of 2.4 s deposed the leader, as we read that run, and revocations waited 0.7 s for the next. | A keeper's stall of over 250 ms is an outage if the run had an election, and the run is inconclusive. | `TestOnlyAKeepersLongStallInTheRunIsAnOutage` |
| A test failed when stalls kept its scenario from happening, or brought 429s. | It is inconclusive too. A 429 needs 100 ms of stalls. Any other error, a lease that outlasts a cut, and an edit confirmed past a slow host still fail it. | `TestABriefStallExplainsNoRefusal` |

No stall lets a run pass, and none explains a breach of safety. CI repeats an inconclusive run, never a failed one, and fails after five (`TestOnlyAnInconclusiveRunIsRepeated`).

**Runs.** All were on two cores. With nothing else there, every test passed. Beside 6 or 24 busy loops, and under bursts that took both cores for up to 1.4 s, none of 24 runs failed, and most were inconclusive.
Bursts of up to 3.7 s then showed the deposed leader, in one run of six. With such stalls taken for outages, none of 12 failed.

**Cost.** The tests take about two minutes on four cores. A machine that is always busy fails CI for want of a verdict.
A rare late change can go unreported if it meets a stall: in a run with an election, any within an election and a wait of a keeper's long one.
