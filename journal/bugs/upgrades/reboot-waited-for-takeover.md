# A reboot waited for the whole takeover

*Superseded by [Masquerading without guesses](../../decisions/nat.md).*

A regression from [the wait for an address's next owner](upgrade-next-owner-inherited-nat.md), never released. Found by a model tester of the operator's tools.

**How it showed.** After the upgrade of a host with 160,000 flows, a VM that was rebooted stayed down for 25 s.

**Cause.** `Plug` waited for the takeover whatever the VM.

**Fix.** It does not wait for a VM that has had its address on this host during the takeover. The tracked flows of that address are its own.

**Test.** `TestARebootDoesNotWaitForTheTakeover`.

**Left.** Any other VM still waits, as does one that was down when the agent started.
