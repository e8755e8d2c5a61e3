# Details of the log

These add to [the manual's page](../../docs/design/log.md), which explains the terms.

## When a controller goes

| what happens | what follows |
| --- | --- |
| It is stopped with SIGTERM. | It refuses new connections, and hands the racks that it serves, and the lead, to other controllers. Its requests get 300 ms to finish. A request that still waits for hosts then gets `wait_timeout`, and the Go client and the CLI resume the wait at another controller. |
| It starts. | It refuses connections to its API until it has caught up, which takes over a second unless it is the only voter. So that `status` can say what is wrong, it opens the API after 2 s if it has found no leader, and after 10 s in any case. It gets racks once it has kept up for a second. |
| Its disk, its links or its state machine are slow. | A leader hands over if another voter would commit twice as fast, or if it is stuck applying the log. For 10 s after its last spare voter has gone, it does so only if a commit takes a second, since a new leader would begin the wait for lost hosts' leases again. |

A host renews its lease with the controller that last updated it, so renewals move with the racks. An idle host tries another controller 100 ms after its next request.

The workloads `controllers-restarted.json` and `controllers-lost.json` time these events at peak load.

## What the leader does for the others

- **Commands** are batched for up to 2 ms under load. A batch takes one sync on each voter and one round of messages. An idle log does not wait.
- **Results** are compared and shown after every 32 commands, or more in a backlog. One thread applies them, at nice -10 if the controller is root or has the unit's `LimitNICE`. Snapshots, fingerprints and usage each take a third of a core at most.
- **Reads** are batched too. Each controller asks the leader once for all its reads, and one round of heartbeats serves all controllers. So the leader gets at most one or two requests from each controller in 2 ms. With three voters, a follower's reads need no heartbeats.
- **A controller with no vote** is sent each entry once, after it has committed. It applies the entry at once, but writes to disk only every 25 ms. A crash may cost its folder the last entries, so salvage a voter's folder if you can.

A read touches no disk, so it cannot show that writes work. A health check therefore logs an empty entry, unless some entry has committed within a second.

Every controller applies every change, and keeps the whole state and history. So further controllers add capacity for requests, reads and hosts, but do not make the log itself faster.
