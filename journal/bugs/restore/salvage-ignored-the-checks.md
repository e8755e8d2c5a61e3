# Salvage called another history committed

Found by a test of the controllers' core, on the real programs.

**How it showed.** A controller halted because its replay placed a VM on another host. `salvage` made the same replay and doubted nothing, so the restore parted the VM from its disk. On a command that panicked, `salvage` panicked too.

**Cause.** It took the commands from each entry, and dropped the entry's check.

**Fix.** `consensus.Salvage` compares by the core's own `compareLogged`. Package `replay` then begins again, and stops at the last good check, or before a command that panics or cannot be read. The backup names that doubt, so `--resume-all` is refused. Going on past the fault would have kept later revocations, but on a state that never was. A fault costs a second load.

**Tests.** `TestAReplayStopsBefore…` in `replay`. `TestADriftThatTheHistoryDoesNotShowIsNotGuessed` and `TestACommandThatPanickedOn06CountsAsRefused` use folders of 0.6.0.
