# No apply ended the pause that a restore begins

Found by a review of what the manual admitted, and shown on the real programs.

**How it showed.** After a restore of the cluster, plans showed no change. The schedule pruned nothing until it failed, and recovery stayed paused.

**Cause.** A refresh turned the pause into a warning, and read the settings as if they held.

**Fix.** A paused `snapshot_keep` reads as 0, and a paused `recover` as `paused`. Null would not do, since a configuration may leave either out.

**Test.** `TestWhatARestorePausedIsDriftThatAnApplyEnds`.

**Cost.** None.
