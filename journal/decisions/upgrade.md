# The upgrade from 0.2.3

*Superseded by [One way to upgrade](one-way-to-upgrade.md).*

The step that this page describes is now how every minor release is upgraded: see [one-way-to-upgrade.md](one-way-to-upgrade.md).

## The problem

Release 0.3.0 changes the filter, the tunnel's marks and the host protocol together. A host of 0.2.3 that loses its controllers does not go dark:
its witnesses vouch for it for as long as they last. So new controllers cannot wait out an old lease, and cannot tell an old host that is off from one that still passes a revoked flow.

## Options

Only the last was built.

| | why not, or why |
| --- | --- |
| Speak both protocols, and upgrade one machine at a time | It keeps the old stream, summonses and fences for one use. An old host's mark of a reply is a guess, and a new host that believed it would allow what 0.2.3 wrongly allowed. |
| Stop everything, back up, and restore | It is safe, but every guest is dark for the whole procedure, and controllers must join again. |
| Controllers first, then all agents at once, under the hold that a restore uses | Chosen. Traffic flows through the first step as through any outage, and the only new rule is when the hold begins. |

## What makes it safe

- **The hold.** A new leader's first command on an old ledger ends every session, and marks each host that has ever joined as awaited. Nothing is confirmed and no address is handed out until each has joined or been declared off,
  and then for one more lease, since the last old witness may just have vouched for a host.
- **The releases share no log.** The peers' protocol has a new number, since each release would apply the other's commands in its own way.
- **They share no packet.** The tunnel's marks differ, and each frame with an old one is dropped.
- **A port is never unjudged.** The agent moves the ports to its switch, where they pass nothing, before it deletes the old tables. It deletes the old tunnel last, so an agent that dies half-way starts over.

The price is that old flows have no record, so TCP connections are reset. To import them from conntrack would import its guesses.

## The test

`make test-upgrade` builds the package of 2efc5a8, and runs the guide's own commands. The old state is part snapshot and part log, with commands that the new release would treat differently.
Allowed pings, denied pings and a TCP connection to a QEMU guest run throughout. One host is upgraded late and one has no power, and a revocation that only the late one can enforce must stay unconfirmed until it has.

## The interruption

Pings went 100 times a second. All hosts were namespaces of one kernel, on a 32-core VM with a load of 25 to 70.

| commit | hosts upgraded at once | from a host of 5 VMs, four flows | within a host of 30 VMs |
| --- | --- | --- | --- |
| 77339a2 | five | 0.62 to 0.82 s | |
| fc524fd, run 1 | those, and one of 30 VMs | 1.31 to 1.36 s | 2.13 s |
| run 2 | the same | 1.91 to 2.35 s | 2.32 s |
| run 3 | the same | 1.99 to 2.29 s | 2.85 s |

The manual gives the second arrangement, which is the one in CI. We infer that the large host slows the small ones through the kernel's lock on devices, which separate machines would not share.
Ports move one at a time, so expect a longer stop beyond 30 VMs; we measured none. It happens once in a host's life, and we did not tune it.
On emulated machines with systemd it took [5.7 s](../measurements/real-systems.md#release-030-at-81f66a2).
