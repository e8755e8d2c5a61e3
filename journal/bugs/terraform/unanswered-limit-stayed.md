# A limit that an interrupted update had added stayed

Found by a model tester of the clients, as `tf-unanswered-limits-stay`.

**How it showed.** An apply added `bandwidth_mbit` to a `palisade_vm_limits`, and lost the answer. With that line taken out again, the plan said "No changes", and the limit outlasted the destroy.

**Cause.** A failed update keeps the old state, and a read watches only the limits that the state has. [A change of a set's owner](changed-owner-stranded-blocks.md) has the same fault.

**Fix.** An update that may have been committed puts its new limits into that state, negated. The next read keeps those that the VM has as they were sent.

**The first fix** used zeros, and the read kept whatever the VM had. A model tester showed that an update which never arrived then adopted a limit that was set by hand, and the next apply reset it (`tf-unsent-limit-resets-others`).

**What the fix caused**, which is open (`terraform-unrefreshed-resets-limit`). With `-refresh=false` no read judges the negated limit. If the line is taken out again, the apply resets that limit, even one that was set by hand. Another model tester found it, as `tf-unrefreshed-limit-resets-others`. The fix stays, since this takes both that flag and a limit set by hand, and the plan shows the reset. The old bug took neither, and its plan said "No changes".

**Still open** (`terraform-strands-moved-limits`). An interrupted update that moves the limits to another VM is not followed there. An apply of the same configuration finishes it.

**Tests.** `TestALimitThatAnInterruptedUpdateAddedIsFound`, `TestALimitThatAnInterruptedUpdateDidNotGiveIsNotAdopted`, `TestKnownAnUnrefreshedApplyResetsALimitThatWasSetByHand` and `TestKnownAnInterruptedMoveOfLimitsLeavesThemOnTheOtherVM`.
