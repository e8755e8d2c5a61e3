# The baseline

The tag `baseline` is commit `deec9760734ef14426aadd06c0fdcc9ccff7466f`, the first that does the main job from end to end, before any work on speed.
It already has the witnesses and the restarted-voter rule, which were designed in from the start. Later versions are measured against it.

At that commit `make test`, the linter and `palisade demo` pass. `make test` includes `laptop.json` with the leader killed, which loses no acknowledged change and no allowed packet.

## laptop.json

Seed 41, on 8 cores of a shared machine: 2,109 changes, all enforced. Of 39,548 probes none was wrongly allowed or wrongly denied, and 26 addresses went
from one tenant to another. The tenants of the host that was cut off waited up to 6.39 s. Other tenants meanwhile had a p50 of 8 ms and a p99 of 15 ms.

## kestrel-peak.json

It finishes at full size. Three runs on a 32-core AMD EPYC VM that ran nothing else; times to enforced in ms, as p50/p99/max.

| seed | all changes | large groups | small tenants | controllers' cores | largest controller | load |
| --- | --- | --- | --- | --- | --- | --- |
| 715460812 | 121/430/915 | 215/526/823 | 92/349/909 | 11.0 | 861 MB | 24 s |
| 935044500 | 131/424/748 | 228/504/748 | 102/335/705 | 11.2 | 771 MB | 19 s |
| 297624859 | 168/535/865 | 272/624/829 | 134/430/784 | 11.0 | 762 MB | 21 s |

Each run had 241,000 changes and 2.4 million probes, with none refused, lost, wrongly allowed or wrongly denied.

On a machine that was busy with other work the same code collapsed: p99 26 s, both promises about time broken, and in one run seven healthy
leases lost and 41 probes wrongly denied. [pacing.md](../decisions/pacing.md) tells why.
