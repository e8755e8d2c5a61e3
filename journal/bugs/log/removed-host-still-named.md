# A removed host was still named, and that crashed every controller

Found by a model tester of 0.4.0, with random histories and then on real processes.

**How it showed.** A host was removed while it had a snapshot to sweep. The next deletion in that series panicked all controllers, at every start, and `salvage` too. A revocation that was followed at once by a removal never showed as enforced. A repository whose marker was removed was never marked.

**Cause.** `removeHost` took the host to be down, but its lease can outlast it. So it was chosen to take over its own sweeps. Its waits and the mark were not handed on at all.

**Fix.** The host counts as down before anything is handed on, its waits are completed, and another marks the repository. An old log replays past the fatal command, which no client had an answer to, and the upgrade mends all three.

**What failed on the way.** Nothing.

**Tests.** Those in `fleet_host_test.go`. The random histories now check that every id in the state names something, but for a list of fields about the past.

**Cost.** One rule of the revision.
