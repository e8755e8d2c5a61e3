# Quarantine

The need: one command cuts a VM or a tenant off, as a confirmed revocation, and one restores it. It must beat allow-all
rules, end open connections, survive the tenant's later edits, cover VMs that are made meanwhile, and lose nothing that the tenant wrote.

## Options

| design | new for hosts | why not |
| --- | --- | --- |
| A deny flag on a VM and on a tenant | two facts, in the window and in both filters | The first deny in a model of allow-only rules, and a second way for the filters to disagree. |
| Move the VM out of its groups, and remember them | nothing | The tenant's next `member add` lets it out, and `export` and Terraform see a drift that they would repair. |
| Stop the VM | nothing | It is no barrier, and it destroys the evidence in memory. |
| **Keep facts from the hosts** | nothing | Chosen. |

A flow needs a rule at each of its VMs. So a VM that hosts believe to be in no group is cut off, and so is a tenant that they believe to have no rules. The state machine
keeps the records as the tenant edits them, and filters the edits on their way to the ledger (`state/quarantine.go`). The window, the barrier and the filters are
unchanged, and every packet is judged anew, so open connections end.

## A tenant: its rules, or its VMs' memberships?

Withholding memberships would have served for both, with one mechanism. These sizes are worked out from the encoding (16 bytes a rule, 18 a VM), not measured.

| withheld | edits at most, by the default quotas | bytes for each host | a VM made meanwhile |
| --- | --- | --- | --- |
| memberships | 100,000 | 1.8 MB | needs its own check |
| rules | 20,000 | 0.3 MB | has groups with no rules |

A real tenant has far fewer rules than VMs when it has many VMs, so rules it is.

## Two holders

The first sketch had one level: none, the tenant's, or the operator's. Then an operator who quarantined a VM on top of the tenant's own quarantine, and later lifted it,
would have opened a VM that its owner had shut. So each places and lifts its own. A lift that ends nothing while the VM stays cut off is refused, since "enforced" would read as "restored".

In the API the whole tenant is `whole_tenant: true`, never an absent VM. A script's unset variable must not cut off a customer.

## Figures

From the CLI until enforced, five times each, on six userspace hosts and three controllers that shared a busy 32-core VM (84beab0).

| | quarantine | lift |
| --- | --- | --- |
| a VM, by address | 14 to 16 ms | 16 to 26 ms |
| a tenant with 19,800 rules | 26 to 60 ms | 61 to 100 ms |

With 4,000 simulated hosts on one 32-core machine, at a load of 80 to 150 from other work, a tenant of 24,000 VMs and about 13,000 rules took 7.1, 3.7 and 4.1 s to cut off, and 2.4 to 3.4 s to restore (b57764c
and 3df6f0e). One VM took 0.2 s. Other changes in flight slowed to seconds meanwhile.

That was put down to the design and the machine, but two faults were ours. Applying many rules was quadratic, and held every replica for 250 ms (ce0219e). And a change too large for one update was pulled by each host, not sent to its rack (d8845c4).
At 6def24e, with 200 other changes a second and a load of 56 to 67, the same tenant took **0.68, 1.11 and 1.14 s** to cut off, and 0.96, 1.43 and 0.70 s to restore. The load differs, and the two fixes were not timed apart.

What is left is the price of the choice: every host of the tenant is sent every rule, where a flag would be one edit. The hosts' processes spent 14 to 24 s of CPU on each command, of which about 6.5 s a second is their usual work.
So it is about 3 ms for each host, and here 4,000 share the cores. Other changes waited up to 1.4 s meanwhile. It was not timed on separate machines.

Since hosts know nothing of it, they count a quarantined VM's drops as "no rule matches". `explain` and `vm probe` add the real reason.
