# Draining and removing a host lost its last bytes, unmarked

Found by a model tester of backup and restore.

**How it showed.** A guest uploaded 2 MiB. Its host was drained, stopped and removed by the manual, and no report ever had those bytes.

**Cause.** Hosts were asked only in turn, which takes 7 minutes at 4,000. And only the VMs that were still on an unheard host were marked.

**Fix.** The leader asks a drained host twice a second until it has nothing left, and writes a sheet at once. That host's agent waits for this before it stops. Each sheet also lists the VMs that have left a host with bytes unbooked, and marks them if that host is then unheard or removed.

**Tests.** `TestTheLastBytesOnAHostAreBookedOrMarked` in `usage`, and `TestOnlyADrainedHostsStopWaitsForItsBytesToBeBooked` in `agent`.

**Cost.** The agent of a host that has just been drained takes about 2 s longer to stop, and at most 10.
