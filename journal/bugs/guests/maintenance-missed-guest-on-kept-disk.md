# `host maintenance` reported a host empty while a guest ran on a kept disk

Found by `TestMishapsBreakNoPromises`, in the simulation of disks.

**How it showed.** After a restore, a host ran a guest that the backup lacked. Its maintenance succeeded. The manual's loop would then reboot the host under that guest, whose disk may be its VM's newest. A guest that ignores its button kept this window open for good.

**Cause.** A drain looked only at the log's VMs. The log did not know whether a kept disk had a guest, and did not wait for a host to list its disks after a restore.

**Fix.** A host reports the sign `Occupied` for a kept disk with a guest. A drain still moves every VM, but fails if such a disk is there, or if the host has yet to list its disks, unless it is declared off. Refusing the drain was rejected, since that would keep the other VMs on the host until someone cut that guest's power.

**Cost.** A drain in the first moments after a restore must be repeated. A guest whose disk is being deleted is still not waited for.

**Test.** That simulation, and `TestADrainFailsWhileAGuestMayRunOnAKeptDisk` in `state`.
