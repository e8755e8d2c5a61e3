# Mutants as overlays

## The problem

Up to 0.2.3 a mutant was a switch in product code, constant unless a build tag was set. Thirteen mutants put switches in eleven files, and two needed fields that nothing else used, one of them in what the agent stores.
Every new mutant also edited one shared list.

## Options

| | for | against |
| --- | --- | --- |
| switches | one build; the compiler keeps them in step | readers of the safety argument must read past its faults |
| patches, applied to a copy of the tree | a known format | they break when a nearby line changes, and a copy shares little of the build cache |
| **text to replace, through `go build -overlay`** | only changed packages and their importers are compiled; one file for each mutant | a build for each; they can go stale |

We built only the last. An edit's text must occur exactly once, with any white space, so realigned fields do not break it. An ordinary test applies every edit and parses the result, which takes under a second.
A mutant that no longer compiles is not counted as caught.

## Cost

At 0b59a94, on six processors of a busy machine, `make mutants` took 61 s: 3 to 18 s for each of 13 mutants in the simulation, six at a time, then 32 s for four real clusters side by side.
The simulation is linked into a small program of its own, and stops at the first seed that breaks the named promise. A mutant that a unit test catches is the cheapest kind.

## Seeds or scripts

With the new leases, `make mutants` took 10 minutes on a busy machine and failed (68c345e). Seven mutants needed 436 to 3,698 seeds, and two were not found in 5,000.
One of those broke another promise than its file named. The other, a grant to a fenced session, does no harm alone, since the same datagram tells the host of its fence.

A mutant that needs more than about 250 seeds now has a scripted story or a unit test instead. That shows less: it says that some test sees the fault, and not that random faults would.
We did not store the seed that last caught each, since any change of the code draws other faults from it.

The simulation also gained a check that a leased filter holds every confirmed change that concerns it. It took `ack-before-apply` from 1,243 seeds to 134.
At first it ended the run, and so hid the packets that followed: `no-barrier` then needed 1,463 seeds to break One firewall, and now needs 2.

At b9c63ae all 80 are caught in 122 s, or 26 core-minutes, on 32 shared cores. The hardest needs 177 seeds.
