# The layers of the state

**The problem.** Of the 158 files of package `state`, 145 formed one cycle of references. `write` had 289 methods in 68 files, and 45 files touched the map of hosts. So no kind of record could change how it was held, which the pages needed. A new kind of record had to join eight lists that were kept by hand, and an edit's kind was worked out again in eight files. The compiler noticed no omission in any of them.

## Where to cut

| option | what was found |
|---|---|
| By owner, along the files' prefixes `fleet_` and `tenant_` | They called each other 215 times, both ways. |
| By topic: disks, tokens, snapshots and so on | The ten topics of the writes called each other 382 times, in cycles. |
| **By layer:** `model`, `receipt`, `store`, `place`, `change`, `apply`, `save` | Two of 11,535 references pointed the wrong way. Both were the applier's scratch space. |

A throwaway program made the cut. It put each declaration in the lowest layer that its references allowed, lifted it to the lowest layer that used it, and exported only the names that then crossed a package. It moved each test to the lowest package that could hold it, and rewrote the mutants' patches. Three things were separated by hand first: the applier from the state, the planning of a change from its storing, and the methods that write from those that read.

The tests of the old package recorded 551 logs, of 46,999 commands. The cut gave the same refusals and the same snapshot bytes for all of them.

The price is a larger surface. Many helpers that were private are exported within the state, and `receipt` exports its queues to `save` and to the tests. A topic is spread over up to four packages, under one file name.

## Readers and writers

`store.View` has no method that writes, and `store.Txn` embeds one. The containers are private, so the 800 or so places that reached into them now call accessors. A dry run used to build a `write` over a frozen copy. It now calls the planner, which can only read.

For the ledger, a new type for readers would have changed every signature in `replica`, `lease` and `rollout`, and an interface would have put a call behind each `Version()`. So `Ledger` stayed the readers' type, and the twenty or so methods that write moved to `Writer`.

Records are still handed out as pointers, and only the tests' guard notices a write through one.

## One list of kinds

`store.Kinds` has an entry for each kind of record: its key, how to list it, how to check one and how to store one. Saving, loading, `CheckSnapshot` and the fingerprints are each written once, over that list. Eleven values that the cluster has one of became the fields of one record, `Settings`.

The parts of every kind are now decoded side by side, and the loader no longer keeps all the VMs' bytes until the end of the snapshot. The receipts and the ledger come first in the file, so that they still load beside the records.

## One encoding of commands

A command was packed by hand if a list of fields allowed it, and was CBOR otherwise. Creates, deletes and reports took the slow way, where CBOR was 3% of the applier's time. Now one generated codec covers all of `Command`.

- The replay's log grew by 2%, from 18.2 to 18.6 MB. Each command begins with four bytes of its layout's checksum, so that a build with other fields refuses it, and a floor's three numbers have fixed widths.
- Allocations stayed at 62 a command. The gain in time was not measured on a quiet machine.
- CBOR's decoder refused a later release's revision by a hook on the type. The generated codec has no hooks, so `Decode` makes that check itself.
- The generated file has 5,800 lines.

## Edits and their results

One table in `change/edit.go` now says of each kind whether a limited token may make it, whether it can be forced, and what it makes. Each kind weighs its own groups.

The plan was to store one result for each edit. But a receipt keeps what a change made, in 64 bytes if it can, and the receipts of earlier releases hold one list for each kind of thing. They cannot be converted, since they lack the edits. Storing results would have needed the old matching as well. So the lists stay, and `Change.Results` deals them out by the table. Every change in the package's tests must leave nothing over.

A plain field of a VM that a tenant can set, update and read now takes eight files that are written by hand: `model/vm.go`, `change/create_vm.go`, `change/update_vm.go`, `change/draft.go`, `store/record_values.go`, `client/vm.go`, and the API's `compile` and `view`. That is counted by reading, and leaves out the CLI and Terraform. A test fails if the draft or the trail has been forgotten.

## What the fleet's records cost

The plan had open operations and tokens going into pages, and placement making no copies. Before building that, each structure was made to write in place, which is wrong for readers and so bounds the gain. These are from `palisade-lab replay workloads/region.json --scale 0.1`.

| | bytes a command | allocations a command |
|---|---|---|
| As built | 11,828 | 62.1 |
| The open hosts' trees write in place | 11,686 | 59.7 |
| Operations, debts and conditions write in place | 11,692 | 61.2 |

Each is worth about 1% of the bytes, so neither was built. Placement in place would also leave a frozen copy with no tree, and a dry run would have to sort the fleet. A whole region has ten times the hosts and a deeper tree, which was not measured.

Each tenant had a tree for its tokens, nearly always with one token in it. One set for all tenants took the heap from 458,000 objects to 444,000. The tokens themselves stay objects, since every request reads one.
