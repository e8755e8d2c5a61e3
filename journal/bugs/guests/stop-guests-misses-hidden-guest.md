# A host's shutdown misses a guest whose store is hidden

Found by a model tester of disks, as `stop-guests-misses-hidden-guest`. It stayed open until [the monitors left the store](../../decisions/renewal.md#the-hosts-shutdown).

**How it shows.** A file system is mounted over `qemu/` while a guest runs. `agent stop-guests` then succeeds at once and prints nothing, so the host's shutdown cuts that guest's power. The guest loses what it had not synced.

**Cause.** `ShutDown` takes its guests from the folders that are in `qemu/` now. An agent also finds guests by their ports, but the shutdown runs without the filter.

**Why it stays.** The shutdown could search all processes for a QEMU that holds a folder with one of the store's paths. That misses a store that was renamed or lazily unmounted, and would stop the guests of another host that has the same path in another mount namespace. A sound fix reaches the filter's ports without an agent. None was built.

**Test.** `TestKnownAHostsShutdownMissesAGuestWhoseStoreIsHidden`.
