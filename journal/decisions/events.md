# Events are the history's records, dealt off the applier

**The problem.** Using Palisade as a sandbox platform meant polling. `audit --follow` asked every 250 ms, and was 4.7 s behind after a mass deletion. A host's death was in no trail. A client that crashed left its VMs for ever.

## The stream

| question | options, and why one was chosen |
| --- | --- |
| Where events come from | *Comparing frozen states*, as usage does, costs the applier nothing, but each controller would see other states, so no version could be resumed elsewhere. *A ring in the state* would be in every snapshot, and hold seconds. **The history** is the same on every controller, is copied and pruned already, and knows its gaps. |
| What a line is | One for each record needs a cursor within a version. **One for each version** lets the version be the cursor, and a list's version the start. |
| How readers wait | *Reading the files after each wake* takes the history's lock, a flush and an open for each event. *A chain that readers share* lets one stalled reader pin all later records. **An inbox for each reader** holds 4 MiB of shared batches, and past that the reader goes to the files. The same path serves a resumption and a snapshot's load. |
| What the applier does | With no reader, it tests a flag. With any number, it appends one slice for each batch and signals one goroutine. That one deals every 20 ms, so most changes and their confirmations share a send. |
| A tenant with thousands of readers | They share each batch's text, and each waits 0.5 ms for each other reader between sends. A cap on readers would have been one more limit to meet. |
| A tenant that is over its share of a busy controller | To end its streams was the first idea, but a resumption costs more than a send. It gets one a second. |
| A dead connection | The client's watchdog for changes asks for `/readyz` every 2 s, which 10,000 processes would make 5,000 reads a second. A bookmark every 20 s and HTTP/2's pings serve instead. The bookmark also keeps an idle reader's version from growing too old. |

A stream of events gives a change as it is committed, so `audit --follow` would have shown every entry as not yet enforced. The client holds an entry for up to 250 ms for its outcome.

## VMs' states

A state is worked out from a VM's report, its host's lease and its rollout, and is stored nowhere. *Storing the last state told* would be exact, but would rewrite each new VM when its rollout is confirmed.
So the commands that can change a state name the VM, and its state is recorded at the command's end. A report that comes before the VM's network is enforced is told when that is, so `running` means what it does in a read.

The first guess was that reports and lost leases cover everything. The random histories check after each command that every lasting state has been told, and all 15 failed. The causes were an edit of a VM whose host is already dark, a discarded disk, a host that is declared off, and a VM held off for a transfer.
One inexactness is left. If the host has just changed its address, the disk is growing, or a restore is held, `running` is told at the report, a moment before a read says so.

## What 10,000 readers cost

`palisade-lab bench workloads/kestrel-peak.json --duration 12s --event-readers N` ran three times each way, in turn, on 32 virtual cores. The readers covered all 9,000 tenants, and took about 78,000 events in each run.

| readers | controllers' cores | p50, ms | p99, ms | seconds that the cores waited for their host |
| --- | --- | --- | --- | --- |
| none | 6.54, 5.44, 5.64 | 13, 41, 31 | 55, 226, 175 | 15, 151, 124 |
| 10,000 | 5.30, 5.54, 5.74 | 63, 44, 36 | 196, 120, 118 | 215, 195, 167 |

No change was refused. One run each way failed, because the machine could not keep time. Only the first run had the machine to itself, and both the times and the cores follow the last column.
So no cost shows in the controllers' CPU, but these runs cannot prove that it is under 10% in time to enforced. That needs a quiet machine. Many readers of one tenant have not been measured.

## A VM's ttl

The leader logs it with the ends of rules, after the tenant's own due rules, and the command names the time by which the VM must have been due. So the log's order decides between an extension and the end.

| after a restore, a ttl from the backup could | why not |
| --- | --- |
| delete the VM | The tenant may have extended it, or protected the VM, after the backup. That would lose data. |
| be dropped | Untrusted jobs would run, and be billed, for good. |
| be put off by some hours | It loses the same data, later. |
| **stop the VM** | Chosen. The job ends, and its disk stays. |

A suspension at first only made the deletion wait. But it refuses the tenant's extensions, so on a real cluster a VM was deleted in the second of `tenant resume`. Now a ttl that ends in a suspension stops its VM, as one from a backup does.
To pause the ttl would leave no stopped VMs behind, but every sweep would have to carry the suspension's length, and jobs that are long out of date would run again.

A ttl and protection refuse each other. To let protection merely outrank a ttl would make lifting it delete the VM.
Hosts do not end a VM by themselves in an outage, since they cannot know of an extension. A rule with a ttl does end then, and so can bound a job's access.

A guest that powers itself off still has the phase `Crashed` on the link, with a sign. A new phase would have touched every place that handles a guest that ends unasked, and all of those must treat the two alike.

## Labels on bills

A deleted tenant's last bill needs its labels. The history may hold only hours, and a list of deleted tenants in the state would grow for 13 months. So each row of usage has them after the tenant's name, which is why they are limited to 512 bytes. A tenant that exists is shown with its present labels.
