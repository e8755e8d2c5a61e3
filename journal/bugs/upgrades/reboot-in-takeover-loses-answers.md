# A VM that reboots in the upgrade's takeover loses answers for seconds

*Superseded by [One way to upgrade](../../decisions/one-way-to-upgrade.md).*

**Found by** a model tester of the packet path. **It is open,** with no test, and no fix was tried.

**How it shows.** A VM reboots while its agent takes over the flows of 0.3.0, and calls a server from the same UDP port as before. No answer arrives for 2 to 3 s. It showed in 5 of 8 runs.

**Cause, by reading.** The reboot frees the old flow's mapping, while the new flow still leaves on the old tracked entry. Its answers find no mapping until the takeover's next round.
It came with letting a VM reboot in the takeover, which otherwise kept it down for up to 25 s.
