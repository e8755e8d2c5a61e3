# A live move after a failed cold one shut the guest down

Found by a model tester of moves.

**How it showed.** A guest ignored a cold move. `host maintenance`, which is live, pressed its button again, and succeeded.

**Cause.** Any repeat of a move resumed the one under way, and kept it cold.

**Fix.** A live move replaces a cold one that the guest has ignored. While the guest may still obey, it is refused, and names the cold move.

**Test.** `TestALiveMoveNeverGoesOnWithAColdOne` in `state`.
