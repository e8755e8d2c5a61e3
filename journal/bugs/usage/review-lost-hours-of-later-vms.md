# VMs that came to a host after the backup lost the review's hours

Found by a model tester of the fixes to usage.

**How it showed.** A VM was moved after a backup, and another was created. Both ran through the restore's review. The first kept `unknown_hours` for good, and the second had no row and no gap.

**Cause.** The leader asked each host only about the VMs that the log had on it, and dropped its other runs. That was also what kept a second from counting twice.

**Fix.** A host that has not rejoined is asked about all that it ran. A report now lays a VM's spans over each other, so a second counts once however many hosts tell of it. Runs carry the VM's name and its disk's size. A row with no tenant records for which times a host has yet to answer, and reports name those times.

**Test.** `TestVMsThatCameToAHostAfterTheBackupHaveTheirHours`.

**Cost.** The API's page has a new field, `untold`. Hosts do not know their VMs' floating addresses by their assignments, so those hours follow the backup.
