# After a restore, a move detached a floating address that needed no rest

Found by the simulation, in six of about 47,000 seeds, such as 3127668. No release had it.

**How it showed.** A VM was moved during a restore's hold, before its old host had rejoined. Packets to its floating address were then dropped, though the floating rest was zero.

**Cause.** A join spared such an address, and a move did not. A real leader would have given it back at the hold's end.

**Fix.** Both ask `mustRest`. The first guess was that the simulation's record lacked a rightful detachment, until its rest turned out to be zero.

**Test.** `TestAMoveAfterARestoreDetachesNoFloatingAddressForARestOfZero`.
