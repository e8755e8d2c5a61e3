# One way to pull

## The problem

Policy reached a host in six ways: a direct datagram, a relay's bundle, revocations that went ahead of the head, a pull over TLS in one of three lanes, a fetch in datagrams that raced it, and a hedged fetch.
Each of the last four had mended one bug. They had two causes. A host had one head for all its tenants, so a large change held the others up. And bulk went only over TCP, which witnesses cannot relay, and which stops for 400 ms after two losses.

They also cost much. In a profile of `third-lost` on 0.3.1, building the revocations that went ahead took 14.3 s of the 16.5 s that a controller spent choosing updates, all under its one lock.
It merged the whole backlog of each dead host at every chase, and then threw most of it away.

## The transport

| option | outcome |
| --- | --- |
| TLS alone, which a witness forwards | Not built. It needs a new port on every host, and does nothing for a loss or a stuck connection. Each new VM would still cost a handshake. |
| QUIC | Not built. Its timers and goroutines could not run in the simulation, and a relay would have to carry it. |
| **Sealed datagrams alone** | Chosen. The same pure code runs in the simulation, where the stream had been a model that lost nothing. |

The old fetch had a fixed window, and sent everything again at each timeout. Now a repeated request gets only the turn's state. So the host can ask early, at 10 ms, and a slow link or a long queue costs no duplicates.

In the simulation, a grant behind a load of 80 KB that loses up to seven packets is confirmed within 250 ms, where it had taken 410.
A host 300 ms away takes a change of 512 KB through a witness and denies nothing, where it had lost its lease.

## The head

| option | outcome |
| --- | --- |
| Deny a tenant whenever its change does not fit a datagram | It would drop allowed packets on healthy hosts. |
| A head for each tenant in every acknowledgement | Neighbours would be confirmed during a large pull too. Not built: every tally, barrier and lease would need the exceptions. |
| **A head, and a short list of tenants that are behind it. The least is acknowledged.** | Chosen. Controllers and leases see one number, as before. |

The filter stores the list in the update's own commit. That replaced two writes of the memo, and a reset for an agent that died between them.

## What failed

- **A pull waited for ever** in 57 of 3,000 packed hosts. A host that had stood still for 5 s repeated its first request before it read the parts that had come. The replica had forgotten those, and made another answer, whose parts the host ignored. It now begins again. The simulation keeps a paused host's events in order, so 2,500 seeds had not shown it.
- **400 ms of patience** made a follower's crash delay a create. 100 ms then had three replicas fill one slow link with their first windows, so the later ones are asked for four parts.
- **Asking for all lagging tenants together** cost a host that was short of CPU one round trip too many. One or two are now pulled alone at once.
- **A reset for forgotten entries** of the directory cost two slow hosts their lease in one seed. The directory is now replaced by itself, and a forgotten tenant by its snapshot. So the reset without snapshots is gone too.

## Cost

Congestion control is ours, and no longer the kernel's. It has been tried on the simulation's slow links and on loopback, and not on a real bottleneck.
An expired certificate now stops a host only at its next boot, where it had also stopped its pulls.
