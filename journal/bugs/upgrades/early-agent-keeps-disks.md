# An agent that is upgraded before the controllers deletes no disk

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Open. Found by a model tester of the fix for [bug 28](../../bug-numbers.md), which caused it.

**How it shows.** An agent restarts into 0.3.1 before the controllers' upgrade is finished. A guest that is deleted there meanwhile is set aside in `qemu/kept/`, and stays. `status` notes it after the upgrade.

**Cause.** The agent deletes only by order, and a log that 0.3.0 may follow can hold none.

**Why it stays.** All that such controllers send is a list that lacks the VM. They send the same after a rollback ([bug 28](../../bug-numbers.md)), and after moving a guest unasked ([bug 27](../../bug-numbers.md)), so deleting would bring those back. Orders cannot be made up later: the state keeps no trace of a deleted VM, and a rolled-back log issues ids again. The manual now installs the package on hosts only after the controllers' turn, so no agent is early.

**Test.** `TestKnownADeleteBeforeTheControllersUpgradeKeepsTheDisk` in `agent`, expected to fail.
