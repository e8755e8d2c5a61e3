# Calls that hung on a dead mount blocked a sound folder

The trials of 0.4.0 found it (`hung-mount-blocks-new-folder`). After a mount had hung for 38 minutes, a host could use no folder at all until its agent restarted.

A call that hangs keeps its thread, so the process allowed 64 of them, whichever folder they were for. Each look at the dead mount took one.

The bound is now for each address and the mounts that lie on it. By address alone, a file system that is mounted in the dead one's place would have stayed blocked. So would it if a look had waited for the last one's call to return.
The mounts are read from `/proc`, since `stat` would hang. That costs one read of the table for each piece of work. A mount that is reached through a symbolic link is told only by its address.

The test is `TestCallsThatHangOnOneMountHoldNoOtherUp`.
