# Two checks of the simulation missed a part of what hosts did

Found by a run of the seeds from 3,000,000. Of about 43,000, 80 failed, and none for a fault of the product.

| seeds | the report | cause | fix |
| --- | --- | --- | --- |
| 72, such as 3000579 | A host was written off on the word of witnesses that lack its fence. | The check read only the acknowledgements that went straight to a replica. The leader had one that went through a rack's relay. | It also reads those that a host sends to its relay, or gathers as one. |
| 3007641 | The same. | A witness was declared off at the fence, and joined again 20 ms before the loss was logged. Such a host must learn every fence up to its join before it vouches. | That join counts as its word. |
| 7, such as 3021100 | A host shed a tenant that had not been behind for a second. | The tenant fell behind while it was loading, 2.6 to 4.9 s earlier in the five seeds that were read. The filter lists only tenants that it holds. | A tenant that is loaded already behind counts from the answer to the first change that it lacks. |

The first two fixes also make `checkVouch` stricter, since it holds each witness to every word. All 80 seeds pass on the product's code that they failed on.

The first fix at first took the word of a clone for that of its original, which relayed it. It now compares their addresses.

**Wrong guess.** The first trace suggested that the host's own new join had freed the loss. Printing what the leader had heard, beside the check's record, showed the missing acknowledgements.

**A second reading** found the third fix too loose: a host that heard of the change late could have shed the tenant at once. The lag now counts from when the filter's own head went past the tenant's, as it does for a tenant that is held. The seven seeds pass that too, on the code that they failed on.

**A third reading** found that looser in turn where other tenants' changes move the head first. The lag now counts from the later of the two times.

**One more of the second kind.** In seed 4176534 a revoked witness had resigned at the fence, and joined again before the loss was logged. Such a join now counts as its word too, and holds it to every earlier fence. The wrong guess was that the check had missed a word under a revoked key. Printing the leader's reports showed that it had none.

**Tests.** `TestALoadedTenantLagsOnlySinceItsHostWentPastIt` and `TestALoadedTenantLagsOnlySinceItsOwnChangeThatIsLacking` bound the third fix. The mutants `fence-unacknowledged`, `fence-skipped-while-off` and `shed-at-once` are still caught.
