# A recovery chose the one host where its VM could not start

Found by a test of release 0.6.0, on the real programs.

**How it showed.** A guest that ignored its button ran on, on its kept disk. The next recovery chose that host, and failed.

**Cause.** Placement did not look at the VM's kept disks.

**Fix.** It avoids each host where a guest may still run on one, for moves too.

**Tests.** `TestARecoveryAvoidsTheHostOfAFormerGuest`, `TestNoRecoveryGivesADiskUpInVain`.

**Cost.** One lookup for each VM with a disk that is placed again.
