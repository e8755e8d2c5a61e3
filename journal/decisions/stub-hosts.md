# Stub hosts

## The problem

A packed host costs about 43 µs an update and 6 MB. At 12,000 hosts on one machine, about 70% of the p99 was therefore the bench's own, and 20,000 did not fit.
Loading `kestrel-x5` took four minutes, so every question about scale was dear.

## Options

| a stub is | for | against |
| --- | --- | --- |
| Its own small client of the link, with one socket to a rack. This was tried first. | 12,000 took 2.7 cores where packed hosts took 7.6. | It ran no VM and suffered no fault, so nothing was checked. It repeated the protocol, which was about to be rewritten. |
| **The real agent over a filter that keeps no policy** | Joins, pulls, relays, witnesses, VMs and every fault work unchanged. When pulls moved to datagrams, stubs followed. | Each still opens, parses and acknowledges its updates. |

Two things make the second cheap enough. A stub empties each snapshot before it is decoded, and datagrams within its rack pass in memory.
With 7,480 stubs and 520 real hosts, the workers took 6.4 cores for 256,000 updates and 50,000 probes a second, and 1.5 MB a host. That is 25 µs an update, all told, on a busy machine. The two were not timed apart.

Real hosts are whole racks, so that the other racks need no kernel. The prober keeps its own lists of the VMs on them: with one host in 24 real, drawing at random would waste nearly every probe.
A fault takes up to a quarter of the real hosts first, or a small one would nearly always hit a stub, where no probe could watch it.

## Loading

With stubs, the tenants are made before any agent starts. **By itself that gained nothing.** For 8,000 hosts and 240,000 VMs, on a busy machine:

| order | tenants | hosts | in all |
| --- | --- | --- | --- |
| hosts first | 75 s | 13 s | 90 s |
| tenants first | 32 s | 61 s | 96 s |

It stayed because both halves are then bound by things that had to be made quicker anyway: the applier, half of whose time went to a scan of all hosts for each create, and a cold return.
A saved, loaded cluster was not built. It would fix the seed, and a stored format changed within the hour that we kept one.

## Checking 25,000 reads a second

Their facts would take 2 GB a minute, and a search for a linearization doubles with each read that overlaps another. So the record keeps a 64-bit sum of each answer's facts.
An object must match some step between its request and its answer, and a page the step of the version that it names. That does not compare two reads with each other, so the forty reads a second that race with changes still go to the full check.

## Stages

The stages of a change are a metric of the product. A histogram for each stage would not say where *slow* changes wait, so the sums are kept apart by the bucket of the change's whole time.
A barrier's stage includes the commit that ends it, since the controller that serves a request sees only that commit.
