# A resize within a move made a host's use drift

Found by a test of the log, on the real programs.

**How it showed.** One change called a move off, resized the VM and began the move again. The target was charged the old size and later credited the new. A controller that loaded its state counted rightly, so the next placement differed and halted it.

**Cause.** `countTransfer` did nothing if the target stayed the same, though what it reserves is the VM's size.

**Fix.** It always takes the old reservation away and adds the new. That change is refused too. The tests of compound changes hold every value in memory against that of a loaded state.

**Test.** `TestAMovesTargetReservesTheSizeThatItsVMHasNow`, which stores such a record directly, and `TestAMoveCannotBeCalledOffForAResizeAndBegunAgain` in `state`.

**Cost.** Two updates of a host for each write of a VM that is moving.
