# A cold return

## The problem

When a third of 4,000 hosts returned at once, 0.3.1 took 10 to 19 s to serve them. Joins grew with the square of the fleet: 20,000 stub hosts took 20 s, and 40,000 took 74.

## What each change gains

| change | its gain by itself |
| --- | --- |
| Partial updates look only at sizes first ([pulls.md](pulls.md)) | It removes what was 86% of a sender's time while a third of the hosts were dead. |
| A snapshot has the VMs as the table packs them, in its order | `BenchmarkLoadForAHost`, 100,000 VMs: 16.6 to 2.8 ms, and 3.7 to 2.8 MB. |
| An answer is a list of shared chunks | A controller no longer copies about 2 MB into an encoding for each host. Not timed apart. |
| One encoding of the directory | It no longer visits every host for each host. Not timed apart. |
| Entries only for what has changed | A fence, a loss and a rejoin were three entries of 12 to 15 bytes, and three routes for each filter. They are now 13 bytes, and none. |

## Not built

**Sessions only for witnesses.** A host vouches whether or not it knows of its seat, so a new witness must have all sessions by the time that others know the panel. One that loaded them then would leave a gap in which an outage darkens hosts.
**Routes only for a host's tenants** gain nothing where one tenant spans the fleet, and every host needs all addresses to keep its VMs from them.
So the directory still grows with the square of the fleet, at about 14 bytes for each pair.
