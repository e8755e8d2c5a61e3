# A repository's folder that hung trapped the agent, and kept guests off

Found by a model tester of the operator's tools, with a frozen file system and with a stopped server of sshfs.

**How it showed.** An agent could not end, so its restart darkened a host whose own store was sound. If the server hung during a snapshot, a guest that was rebooted stayed off, and `status` blamed the store.

**Cause.** The agent gave a call up, but its own thread stayed in it, and no signal ends that. And each of its children had to close the inherited file before it could run, which waited for the server.

**Fix.** A child, `palisade-folder`, makes every call on the folder, and alone has its files open. The agent reaches it over pipes, and does not wait for its end.

**Rejected.** Renewing the lease until the call ends. A call on NFS may never end though a signal would end it, and systemd kills an agent that takes too long.

**Cost.** Each use of a folder starts a process, and every object is copied through a pipe. In single runs of `BenchmarkSnapshot` on four cores of a busy machine, a first snapshot fell from 418 to 325 MB/s, the next from 872 to 390, and a restore from 496 to 346. A first version of the worker, with two threads, one more copy and Go's default pace of collection, gave 142, 332 and 267.

**Test.** `TestAProgramHasNoFileOfItsFolderOpen`.
