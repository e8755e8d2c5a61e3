# A restore during the upgrade deleted a guest's disk

*Superseded by [Disks and stores are records](../../decisions/disk-records.md).*

Found by a model tester of the fixes for [bugs 26 to 29](../../bug-numbers.md), which caused it.

**How it showed.** With new controllers and agents of 0.3.0, a guest moved off a host, a backup was taken, and the guest moved back and stored data. The agent was upgraded and the backup restored. The disk was deleted.

**Cause.** Agents of 0.3.0 never report an order carried out, so it stayed in the backup. Any order for a VM's id fitted an unlabelled folder.

**Fix.** An order carries the VM's last boot number on that disk. It covers an unlabelled folder only if the folder's record has that number or a lower one, which also holds when a log is rolled back. A folder with no record is set aside. A restore drops all orders, since an earlier restore may have put even a labelled disk back in use.

**Test.** `TestWhatAnAssignmentDoesToADisk` ("an order older than it") and `TestOnlyADeleteRemovesADisk` in `agent`; `TestARestoreOrdersNoDiskDeleted` in `state`.

**Cost.** A few bytes an order. A disk whose order was still waiting in a restored backup is set aside, not deleted.
