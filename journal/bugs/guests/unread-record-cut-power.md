# One failed read at an agent's restart cut a guest's power

Found by a model tester of guests, which injected `EIO`.

**How it showed.** If `guest.json` gave an error as the agent started, a healthy guest was ended and booted again. Only the agent's log told.

**Cause.** An unread record was taken for a missing one, and a QEMU with no record for a start that was interrupted.

**Fix.** Such a guest is left to run, and each poll reads the file again. Until then the agent does not know its boot or whether it is arriving, so it neither reboots, resumes nor moves it, and writes no record. A stop works. `status` fails and names the host.

**Cost.** The guest gets no DHCP meanwhile.

**Tests.** `TestAGuestWhoseRecordCannotBeReadKeepsItsPower` and `TestAGuestOfAnUnknownBootIsOnlyStoppedIfItsVMIs`.
