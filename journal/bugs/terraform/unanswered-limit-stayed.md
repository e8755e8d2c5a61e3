# A limit that an interrupted update had added stayed

Found by a model tester of the clients, as `tf-unanswered-limits-stay`.

**How it showed.** An apply added `bandwidth_mbit` to a `palisade_vm_limits`, and lost the answer. With that line taken out again, the plan said "No changes", and the limit outlasted the destroy.

**Cause.** A failed update keeps the old state, and a read watches only the limits that the state has. [A change of a set's owner](changed-owner-stranded-blocks.md) had the same fault.

**Fix.** An update that may have been committed puts its new limits into that state, as zeros, and the next read fills them in.

**Left.** By reading, an interrupted update that moves the limits to another VM is not followed there. An apply of the same configuration finishes it.

**Test.** `TestALimitThatAnInterruptedUpdateAddedIsFound`.
