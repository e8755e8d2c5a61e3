# Sentences stood for states

Found by a model's review of the design. No run showed it.

**Cause.** About twenty conditions compared a reason with an English sentence, and one read a version out of it. A reason holds one fact, so an arriving guest hid that it was paused, and a guest in rescue hid that it was at its limit of connections.
An error that gained any context on its way would have stopped a snapshot's damage from being recorded.

**Fix.** Reports and records carry `vm.Signs`, a set of flags, and errors carry them through any wrapping. The words go along only for people. Logs and states from before 0.5.0 have only the words, and `signs_legacy.go` alone reads those.

**Cost.** One more field in the hosts' reports, and in the records of VMs, disks and snapshots.

**Tests.** The state's tests report each sign with other words (`reportSigns`), and every release's recorded log replays to the same bytes.
