# The link: sealed datagrams that any replica can send

*Its part on pulls is superseded by [One way to pull](pulls.md).*

## The problem

In 0.2.3 one paced TCP stream to one replica carried a host's policy and its lease. A lost packet stalled it for 200 ms, and a round to 4,000 hosts nearly always lost one:
0.1% loss took p99 from 195 to 700 ms. A replica's fault had to be detected before any host could move, and five mechanisms did the moving.

## What was built (9079e7d)

An update runs from the head that its host last acknowledged, so the next one repairs any loss, and a replay does nothing. A replica keeps no session with a host.
Racks are dealt to the live replicas by rendezvous hashing. What does not fit in datagrams is pulled over TLS. [rounds.md](rounds.md) has the timings, and [five-times-kestrel.md](../measurements/five-times-kestrel.md) what broke at size.

## The cipher

| | what a replica keeps for a host | outcome |
| --- | --- | --- |
| AES-GCM, with a key derived for each sender's salt (9079e7d) | a key schedule each way, and one more for each replica that the host hears from | The fastest in a loop. In a round every schedule is cold, and opening from an unknown salt derives a key first. |
| XChaCha20-Poly1305, with the salt and a counter in the nonce (219d4b3) | 32 bytes | Chosen. Dearer in a loop, and cheaper in a round. No cache of peers' salts is left. |

That commit also put what an acknowledgement touches into flat arrays, so the two gains were not measured apart. After both, an update and its acknowledgement cost a controller 2.8 µs, against 25 in 0.2.3.

## Shared edits

A relay must not be able to forge another host's update, so at first every host's copy was sealed apart, and a rack's bundle held the same edits forty times. At 20,000 hosts that was 730 MB/s from the controllers.

- A key for each rack would let any host of the rack forge edits for the others.
- A signature costs a host about 50 µs, which is more than all the rest of an update.
- **Chosen (1abbe4f):** the edits are sealed under their own hash, and each host's own sealed update carries that hash. A host that can read them cannot change them. A secret in the hash keeps an outsider from testing a guess.

Only tenants that a quarter of the fleet holds are shared, so a host may read the edits of such a tenant that it does not hold. Hosts are the operator's, and the promises allow it.
Edits of up to 256 KB go in pieces (d8845c4). Before that, creating 1,000 VMs in such a tenant made every one of its hosts pull.

## Pulls

- A pull first had a deadline. A busy replica then made every pull begin again, which made it busier. Now a pull has none, and pings tell a slow replica from a lost one (10ed4fe).
- Two pings lost in a row, a second apart, looked like a cut, and ended a pull that was 13 s old. The simulation found it when an unrelated change moved its random numbers. A lost ping is now repeated sooner (c11e6a5).
- A host has two lanes, so that a revocation too large for a datagram waits for no snapshot.

## What it cost

The aim was less code. Leases and admission shrank, but the link grew by about a fifth ([layout.md](layout.md)). Summonses, moves, balancing and the pump went. In came sealing, relays, shared edits, scoping,
chases and two windows, some of which TCP had given for nothing. There are also still three ways to notice a replica at fault, besides requests: hosts' pings, a replica's probes of the witnesses, and the leader's heartbeat.
Each answers a fault that the simulation or the audit found and that the others missed.

## Wrong guesses

- That one head for each host was simply the cheapest bookkeeping. It means that every update carries all that its host lacks, so a renewal or a small tenant's change repeats the largest tenants' edits. At 20,000 hosts that was most of the bytes.
- That datagrams are small, and so need no window. A round of bulk edits was 100 MB.

## A back-off that outlived its cause

In seed 900033107 a round lost a piece, and so did its repeat. Two other replicas stepped in and were answered, but told only the leader.
The rack's own sender backed off for 90 ms more, and the floor waited with it. Now a replica that hears an awaited answer from another's host tells every replica, and the sender acts on that (13c29e9).

Any change draws other losses from a seed, so its passing shows little. We timed about 11,000 changes in its shape of cluster for each variant of 194064c:
six replicas, one rack of 14, up to 10 ms each way, 1% loss, no fault, seeds 0 to 39. Times are from commit to confirmation, in ms.

| variant | updates of 40 bytes: p99 | p99.9 | over 250 | the product's size: p99 | over 250 |
| --- | --- | --- | --- | --- | --- |
| As it was | 353 | 453 | 723 | 208 | 27 |
| The sender acts on what is shared anyway | 329 | 460 | 648 | 205 | 19 |
| **Chosen:** that, and it is told at once | 312 | 403 | 512 | 205 | 19 |
| Also, chased hosts hold up no round | 319 | 397 | 450 | 205 | 19 |
| Also, a new version passes the first back-off | 322 | 425 | 598 | 206 | 19 |
| Also, the first back-off is not doubled | 309 | 396 | 537 | 203 | 17 |
| Also, a host that lost a large round pulls | 293 | 342 | 396 | 205 | 19 |

The last is the fastest here, but has a whole rack pull for one lost datagram, which a large fleet cannot afford. A script now forbids it.
Enough losses in a row still pass 370 ms with updates of 40 bytes, so a rare seed will fail in this way again. With the product's size the slowest change took 292 ms.

## A review of heavy updates (1ed1a17)

A host that takes 50 ms over each datagram is now sent 1.1 to 1.5 times the edits' bytes in the simulation. With no update counted as heavy, it gets up to 3.8 times.

| finding | outcome |
| --- | --- |
| An answer through a witness showed the update lost, and also reset the count of failures. So the repeat went direct, and a host that had lost only the controllers got large updates with its renewals alone. | Fixed, with a script that passed before 1ed1a17 and failed at it. |
| By reading: an agent takes its backlog newest first, so it may answer a chase before the update, and be sent that again. | Stays. The simulation has no backlog. |
| By reading: a revocation behind a heavy update that is lost waits for the chase, up to 400 ms more, unless another replica steps in. Before, the next round carried it. | Stays. |
| A draft once failed a script with a VM that was reported while its tenant loaded. | Not repeated in 80 seeds with a like draft. Every simulation now checks each report against the filter, and 5,000 seeds found none. The script did not make sure that the host had dropped the tenant first, and now does. |

A search for needless code in the link and admission found seven lines (14424c6). No field or function there is unused, and `duplicates` lists only imports and declarations.
