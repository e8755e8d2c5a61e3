# A block outlasted its end if the controller restarted just after a reboot

Found by a test of the timing of blocks by hosts' clocks.

**How it showed.** A block of 40 s ended while the controller's machine was off. Its daemon restarted before it had heard a host, and the block stayed 37 s more.

**Cause.** The first save after a reboot dropped the hosts' clocks from before it, which alone tell how long the machine was off.

**Fix.** They are saved until they have told that.

**Cost.** `clock.json` has one more optional field.

**Test.** `TestARestartAfterARebootStillLearnsHowLongTheMachineWasOff`.

**A second reboot.** One that came before any host was heard still lost them. They now outlast it, and the whole time off counts for what is older than the first reboot. To count it for a block that was made between the two would lift that early. `TestAHostsClockTellsHowLongTwoRebootsTook` shows both.
