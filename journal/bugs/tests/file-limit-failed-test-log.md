# A limit on file sizes failed `go test` itself

Found by a run of the log's tests, which all passed, and then failed with "can't write testlog.txt: file too large".

**Cause.** Two tests stand in for a full disk with `RLIMIT_FSIZE`, which holds for the whole process. Without `-count`, `go test` logs every file that tests open, and flushes that log every 4 KiB. A flush under the limit failed the package. Where the flushes fall depends on the lengths of random folder names.

**Fix.** Each of the two tests runs in a process of its own, with the same steps and checks.
