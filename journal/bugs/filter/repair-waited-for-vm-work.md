# Repairs and restarts waited for NAT sweeps and VMs' work

The filter's part of [bug 45](../../bug-numbers.md). Found by model testers of the packet path and of leases.

**How it showed.** After 16 VMs with 15,000 flows each were deleted, the agent took so long to restart that its host went dark. While 300 VMs rebooted, a removed tunnel was repaired seconds late.

**Cause.** Each unplug read the host's whole table of flows, under the lock that a repair, the start and the end all need. They also stood in line for that lock behind every VM.

**Fix.** [A sweep visits one room](../nat/next-owner-inherited-nat.md), within the kernel. Work for VMs takes turns before it asks for the lock, so anything else waits for one VM at most.

That alone still took 1.8 s once, on a busy machine: the repair paused for a second after each look, and the kernel took 0.3 s to make a device and as long to list the ports.
Now the shared devices are glanced at every 0.1 s, and a whole look begins every 0.8 s.

**Tests.** `TestARepairWaitsForOneVMsWorkAtMost` and `TestAGlanceSeesASharedDeviceGo`.

**Cost.** Sixty small requests to the kernel a second.
