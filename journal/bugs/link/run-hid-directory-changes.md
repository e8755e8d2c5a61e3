# A run of commands hid changes of the directory

After the link was rebuilt, three seeds of the simulation failed at commit 2328ccf6. Each was diagnosed by printing every datagram, opened, and every update that a filter took.
None of these bugs was in a release.

## A stale route, and a witness that missed a fence (seed 3007033)

Two healthy hosts dropped each other's packets as `unbound`, 7.5 s after the last fault. A shed tenant gives the same reason, but no host had shed one. The receiver had the route of the sender's dead clone.

The sender had gone from address A to its clone's B, and back to A. The receiver heard of B, and was then cut off. The controller restarted, and replayed both joins in one run of commands.
The directory's log held the differences between the two ends of each run, and from A to A there is none. So the receiver's next update left it at B for good.

The mistake was to take a host's head for the end of a run. That holds only for the process that sent the host its last update.
Sessions had the same gap, which no seed showed, and it is worse. If a join and its fence fall in one run, a witness whose head lies between them hears nothing.
It acknowledges the fence and goes on vouching, so a majority of such witnesses could keep alive a lease that the log calls lost. A run has up to 128 commands, so any replica that restarts or lags can span both.

| option | verdict |
| --- | --- |
| Send the whole entry of each host that a run touched. | It is right, but each fence and loss would carry a route to every host. |
| Write the differences after each command. | Chosen. Entries stay as small, and the log is the same on every replica. A command that touches no host pays for an empty loop. |

The rest of an edition was read for the same mistake. Tenants' logs are written by version, and profiles follow events or versions. The one other comparison of two ends, whether a restore holds, begins with a fresh edition.

The packets of one seed in thousands showed this bug. So the simulation now compares each filter's routes with the log's after every update, and each vouch with the sessions at the witness's head.
Those checks catch cruder mutants within 20 seeds. They did not catch this bug in 2,000, since seeds seldom draw such a run, so a scripted test guards it.

## A create that waited 1.1 s with no fault (seed 3009991)

The host loaded its new tenant in 4 ms, and told a follower twice: once with a request, and once without. Three things then kept the leader from hearing it.

1. The lane took both in one turn, and put the second in a tally that nothing awaited. The step heard tallies first, so the first was no longer news, and was not passed on. Whole acknowledgements are now heard first.
2. The follower's next share, 80 ms later, was lost on its way to the leader.
3. The leader asks again only about hosts that it calls stuck, and it judged that by heads alone. It now counts a load too.

The host's next renewal ended the wait. Without any loss, the first fault alone could add up to 200 ms to a create.

## A create that waited 460 ms for a crashed follower (seed 2000307)

The host asked the crashed follower for its tenant, and went on asking it for 400 ms. A pull now leaves a silent replica after 100 ms: see [pulls.md](../../decisions/pulls.md).

## What the check of leases could not see

It compared only the filter's head with what was confirmed. It now compares each held tenant's head, and its floor with its confirmed grants, also when a tenant is loaded under a lease. The product passed.
A host acknowledges only up to its tenant that is furthest behind. It acknowledges revocations of a tenant that is loading or shed, which it denies whole.
Grants wait up to a lease for a loading tenant, and by design not at all for a shed one.

The first version of the check took any change that was confirmed later than its floor for a grant, and failed 12 of 200 seeds. The two that were read were revocations which asked again for an earlier, unconfirmed grant. It now asks the ledger.

## What 9,000 fresh seeds then found, at commit 7ca3565d

**A pull that never ended (seed 5506176).** A host was paused with one of an answer's two parts. The replica forgot the pull, and a repeat of the first request made it answer afresh, in one part.
The host asked for the second part for ever, and was told each time that its turn was sent. Only parts named their answer, so it never learnt of the change, and never loaded the tenant. That word now names the answer too.

**A healthy host that was sent everything through a dead witness (seed 5507578).** A cut had left the host's count of chases at eight, which picks one witness and a back-off of 400 ms. That witness was partitioned.
Other replicas stepped in within 200 ms, so the back-off never ran out, and the count neither rose nor fell. Nine seconds after the cut, each barrier still waited for them.
Now the count falls to one when a host is reached some other way, so the next update goes direct.
