# Stopped and deleted VMs ran on

[Bug 17](../../bug-numbers.md). Found by model testers of leases and of the operator's tools.

**How it showed.** An agent was killed while it stopped VMs. They were listed as `stopped`, and passed traffic for ever. So did VMs of a host that enrolled again from an empty folder.

**Cause.** The namespace driver saved "stopped" before the kill, and listed that note. Both drivers knew only of VMs that had a folder.

**Fix.** A driver lists every VM that has a folder or a port, and as stopped only once its process and its port are gone. The agent stops any other again, and reports nothing for a stop that failed, which the controllers used to show as `stopped`. A destroy that fails stays listed, and is tried again.

**Test.** `TestAVMIsStoppedOnlyOnceItHasEnded` in `netns`, `TestAGuestThatHasLostItsFolderIsEnded` in `qemu`, and `TestWhatAnAssignmentDoesToADisk` in `agent`.

**Cost.** One listing of the ports as the agent starts.
