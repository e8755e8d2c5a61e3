# A host that came back with an old folder lost bytes, and nothing said so

Found by the audit, with seed 60800.

**How it showed.** A VM was billed for 1,496 of the 1,623 datagrams that it had delivered, without `bytes_incomplete`. The cores were starved, which was first taken for the cause. But the VM's host had rebooted with an old copy of `data/`.

**Cause.** A host marked only the VMs whose ports its file listed, or whose present ports had counted something. After a reboot with an old or missing file there are none of either. The leader marks a host's VMs when a call fails, which hid the bug unless the reboot fell between two calls.

**Fix.** Each batch says since when the host's count is whole. That time moves when the file is missing, damaged or found to be old, and when an agent that made no last save has left no port. The leader then marks every VM that is on that host or has just left it. It notes when a host got its first VM, so a new host marks nothing.

**Test.** `TestBytesThatAHostLosesWithItsFileAreMarked`.

**Cost.** A power cut now also marks the host's stopped VMs.
