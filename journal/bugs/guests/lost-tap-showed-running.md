# A guest whose tap was deleted showed as running

A lead of a model tester of the packet path.

**How it showed.** In a test. With its tap deleted, a guest was `running` with no network until the agent restarted. With its tap downed, the filter brought it up again, but the guest got no more answers by DHCP.

**Cause.** Only a new agent looked for the tap. The DHCP server took `ENETDOWN` for the end.

**Fix.** A guest that loses its tap is ended and shown as `crashed`, as a new agent already did. The DHCP server goes on after `ENETDOWN`.

**Test.** `TestAGuestsTapIsDownedAndThenDeleted` in `qemu`.

**Cost.** Such a guest loses its power without a shutdown, and waits for `vm start`.
