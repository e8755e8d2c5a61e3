# The log itself shows an outage

**Problem.** A TTL and an automatic recovery both give data up at a time. Neither may do so when owners could not renew, or hosts could not rejoin. Release 0.6.0 deleted VMs as the leader returned, and held recoveries back for 30 s of each leader's term, so a crash loop stopped them all.

| option | why not |
| --- | --- |
| Every controller watches for a time with no leader, and the leader puts that into its commands. | A controller that has just started knows nothing. If it then leads, it must either claim an outage, so that a rolling restart spares VMs and holds recoveries, or miss one. The simulation would not run that code. |
| Mark each VM at the end of an outage, as a restore does. | The first command after a power cut would store every VM that is due. |
| Every TTL first stops its VM, and deletes it later. | Every short job would hold its quota for longer. |
| The leader always logs once a second. | An idle cluster would write for ever. |

**Chosen.** From 35 s before such a timer ends, the leader logs an empty `Expire` whenever the log has been quiet for a second. A command that follows a gap of over a lease, with a timer that ends by 30 s later, sets `Settings.ServedSince`. So do the start of a stopped clock and the end of a hold. Every replica derives that alike, whoever leads, and a paused leader is covered too.

A gap counts from the last command, so a failover of over 4 s may pass for an outage. That errs towards keeping data. None of the other options was built.

**A stall leaves no gap.** While the followers' disks hang, the leader goes on stamping commands that cannot commit. It therefore times each of its own `Expire` commands, and after one that took over a lease, the next says so.

**Other timers.** Tokens, rules, blocks and idempotency keys end on time too, but hold no guest's data. Pruning follows a new snapshot and no clock. Kept disks have no timer.
