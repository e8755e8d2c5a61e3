# After two reboots, a new block lasted its whole life again

Found by a test of [the fix for several reboots](restart-after-reboot-kept-a-block.md) on real processes. Release 0.4.0 has it too.

**How it showed.** A block of 40 s was under a minute old at a power cut. The controller booted with no link, and then once more. The block was lifted 39 s after that.

**Cause.** The clock's settings were saved once a minute. A block that was newer than they counted as first seen after a boot. After one reboot the settings are merged, which hid that.

**Fix.** If the hosts' clocks show that the last boot has the time of day from before the power cut, that setting also judges the unsaved blocks that no later clock can have dated.

| tried | outcome |
| --- | --- |
| Save as soon as blocks change | Built, and it cost up to a write a second. On real processes the power cut came first, and the block stayed 38 s. |
| Merge the settings across all the reboots | Rejected on paper: no host has vouched for the clock of a boot between, so a block from then could end early. |

**Cost.** One optional field in the clock's file. The block still stays for the ten seconds in which the hosts' clocks are read.

**Test.** `TestAnUnsavedBlockKeepsItsTimeAcrossTwoReboots`.
