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
