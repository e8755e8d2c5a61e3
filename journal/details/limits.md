# Limits of bandwidth and disk: details

These points are too fine for [the manual's page](../../docs/tenants/limits.md).

The edit `limit_vm` can leave a `mark` on the VM, by which a program tells its own limits from another's. `vm show` has it as "limits kept by".

A packet counts with its IP header, and as at least 512 bytes. One that the host is to cut into segments counts as those.

`vm drops` counts the packets that are over a limit as `bandwidth_limit`, and `explain` names each end's limit.

All of a VM's flows share the limit, so one that ignores loss crowds out the VM's others.

A snapshot also frees a guest's delayed disk requests. The guest's later requests, and its next snapshot, then wait until it is within its limits again, or those are changed.

[The journal](../decisions/limits.md) has the measurements.
