# Live moves

This builds on [cold moves](disk-moves.md), and replaces the plan for a second host in [the cells](cells.md). [The manual](../../docs/operators/moves.md#a-live-move) has the design.

## The problem

A host could be emptied only by shutting its guests down. A trial showed that QEMU can move a guest under the driver's confinement, and three things that it leaves undone:
both copies can be resumed, the VM's binding would pass two barriers while the guest stood still, and the records of its flows stay behind.

## Who decides which copy runs

| option | verdict |
| --- | --- |
| The log, as in a cold move. | A commit and a pull would fall into the pause, and an outage of the controllers would hold the guest still. |
| The target, once it has everything. | The source cannot tell a dead target from one that runs the guest, so it could never resume. |
| **The source, by a verdict that it stores first.** | Chosen. It costs one sync in the pause. |

So the log cannot end a move that it has allowed. It recalls the offer, and follows the verdict. The first sketch also had the target poll the source for a lost word. That is a second path to the same answer, which helps only while the controllers are down too, so it was left out.
The verdict is a symbolic link, since a full store is a common reason to move, and a link needs no block.

A move that begins again gets a new staged disk. With the old one, a late report that it is whole would pass for the cold copy's.

## The binding

The plan gave a second host a version of its own. That proved needless: no guest runs there until the grant is enforced.
The plan also went straight from two hosts to the target alone. A move that discards the disk can make the same edit, and must end the VM's flows. So a live move first swaps the two hosts, which also tells the source to withdraw its route while it goes on relaying.

Peers could have sent only to the first host, which would relay. The source's death after a handover would then have cut the guest off until the log had followed.

The floor moves with a grant at once, so a revocation of the same version would skip its barrier. One command could have bound one VM and unbound another. So a command changes a tenant's bindings once, and the other step waits a round.

## The pause

| change | gain by itself |
| --- | --- |
| Flow records are compared in 65,536 shards, and not through a map. | From 237 ms to 39 ms of the agents' work, for 262,144 records of which 1% had changed (single runs, on a busy machine). |
| The last records are sent while QEMU finishes. | Not measured by itself. |
| The mirror makes each write wait for the target. | Not measured against a mirror in the background, whose remainder has no bound. |

## What went wrong

- **Guests hung,** in two runs at their 28th and 37th move. Tests of three moves had passed, and so had all 50 pairs of a fault and a step. QEMU before 9.0 leaves its emulated TLB as it is when it clears dirty bits a word at a time, so later writes to those pages go unseen. It does that only for a memory whose size is a multiple of 256 KiB, so emulated guests now get 8 KiB more.
  The first two attempts to prove this compared both hosts' memory at the handover, and found nothing: on a fast link the memory mostly takes one pass. On a link of 100 Mbit/s, 61 and 268 pages differed without the change, and none with it.
- **That was not the whole of it.** One page differed in 3 of 30 later runs, on a machine with three times as much work as cores. By QEMU's source, an emulated CPU checks that a page is dirty, and only then takes the lock under which it marks the page as needing no more notes.
  The migration can clear the bit in between. [A later trial](lost-page.md) showed that race. Stopping the CPU at each pass would close the race, but QEMU begins passes by itself, and a copy with the guest stopped throughout would pause it for seconds.
  So the agents compare checksums of an emulated guest's memory in the pause, and send what differs. The test makes a lost write on purpose, from outside QEMU.
- The first live move left its target unable to use any later list of VMs. A host is sent a VM's user data only if the VM was placed there since, and the switch had not counted as a placement.
- The move of a guest that was paused for a full store failed within its own command, and the API took a write with no open condition for a success.
- On a loaded machine a move broke off as it began. By reading, the source answered each of the link's three connections before it had counted that, so the second could overtake the first.
- The checker first expected masqueraded flows to survive. It also expected a packet to arrive that the source was still relaying when it ceased to be a host of the VM.
- Under the disks' usual load, 200 seeds reached only 77 handovers, and three with a host declared off. Each seed now ends with six moves at which faults are aimed, and 600 seeds reach 1,577 and 280.

## Not tried

KVM, a real network, guests of more than 192 MiB, and guests other than the test image. Under KVM the two processors must be of one model, which may be stricter than needed.
