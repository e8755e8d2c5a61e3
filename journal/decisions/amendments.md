# A host is sent, reconciles and reports only the VMs that changed

## The problem

`packed-turnover` has 300 hosts of 640 VMs, and replaces 800 VMs a second, or 4,400 in its burst. Release 0.5.0 collapsed under it. Counters showed three costs that grew with a host's VMs:

- After any change, a host repeated all its statuses in its requests for a lease. Controllers checked a million a second, of which 390 were news, on the goroutines that also carry acknowledgements.
- Each create or delete made the host pull all its specs: 55 to 64 KB, behind a linearizable read, in 200 to 850 ms.
- The agent then passed over all its VMs two or more times.

## What was chosen

**Amendments say how things stand.** A command names the VMs that it changed on each host. The publisher keeps only those names, for one lease, and a lane reads the specs from its own edition. So the applier encodes nothing, and an amendment can be late or come twice.
It names the oldest assignment that it continues, since a host's head can be ahead of its assignment while a pull is out. Keys and user data are left out by the same version.

**A report has a datagram of its own,** and the lane answers it when an edition shows it. That is one message each way for a create. A status then stays settled until the session ends or an amendment names its VM.
That is sound because the state forgets a status in only those two ways, and because it orders a VM's statuses by the host's clock. It does not order those of disks, but each that it takes amends the assignment, and so brings the host's present word again.

**On a host with no store, a pass covers only the VMs that an event touched,** and those that wait for a tenant or for room.

| option | outcome |
| --- | --- |
| The replica compares the whole assignment before and after. | It needs no care in the state machine, but costs a host's VMs for each create. The tests do exactly that. |
| Keep encoded specs in a log, as for tenants' edits. | Every replica's applier would encode what one lane sends. On paper. |
| Put the amendment in the profile. | Each create would resend the host's tenants, the panel and the network, and rewrite the filter's memo. On paper. |
| Answer a report at once with "taken", and have the host ask again. | Twice the messages, and a replica that is cut off from the leader would hold a create for a second. On paper. |
| Every report repeats all that is unsettled. | Copies would queue in the log just when it is slow. Reports are disjoint instead, and at most four are open. |
| Repeat a few statuses with each renewal, as a net. | It would hide a command that forgets to name a VM. The simulations look for those instead. |

## What each part gains

The first four rows are from a prototype on 0.5.0: one run each, at 180 hosts on ten shared cores. Times are p50/p99 in ms before the burst, and a dash is a percentile that was refused.

| change | time | refused |
| --- | --- | --- |
| None | 1,441/– | 42.1% |
| Only news is reported | 81/259 | 1.9% |
| Only changed specs are sent and reconciled | 2,311/– | 47.4% |
| Both | 50/193 | 0.0% |

The product's parts were not timed apart. By count, a create now costs its host no pull and one status, where it cost a pull and 470. It takes 14 crossings of the network, where it took 16 or 17.

These runs are of the whole workload on a quiet machine of 32 cores, at fcabcfc3. That commit also has the state in pages and a mended bench, and the bench's repairs alone took 0.5.0 from 31% refused to 1.9%.

| seed | steady phases, p99 ms | the burst | refused | promises |
| --- | --- | --- | --- | --- |
| 7103 | 29, 31, 29 | 79 | 0 | All held. |
| 7102 | 59, 48, 48 | 208 | 0 | Bounded wait broke four times. The first was a change of 268 edits that creates VMs, in 477 ms. The machine's cores waited 42 s for real ones, against 1 s in the other run. |

## What went wrong

- We expected the disks' specs to be the hard part, since each depends on other records. A check after every command found one field that changed unannounced: whether a new disk's image is measured. Any later change had mended that by resending everything. Hosts are now told.
- A script that loses four datagrams of pulls in a row began to fail. They had fallen on two pulls, and now fell on one, whose fourth wait was 200 ms. A pull now repeats sooner after it has moved to another replica.
- Reports first took their patience from the renewals' round trip. That stopped including the log once renewals had their own path.

## What still grows with a host's VMs

- A host of real guests surveys and decides its whole store at each event, since disks, notes and snapshots bear on each other. The lane also walks that host's disks to pick one VM's. Neither was measured.
- A deletion still sends the profile, since the memo must record that an address has left. Taking profiles was 3% of the hosts' CPU at 60 packed hosts.
- Specs are a sorted slice, so a change moves half of them on average. That was 2%.
- A tenant that is new to a host is still pulled before its VM starts.
