# Reviews of changed tests

A test that changes beside the code that it tests can hide a fault. So each such change is read by someone who wrote neither.

## Scoped rules, and the last changes of 0.3.0

Reading e5b7ede found no wrong verdict in it. It found these, each with a test that failed first.

| fault | fix |
| --- | --- |
| An agent that died between its memo and the filter then took an older update's edits without its profile. A tenant that the host had lost and regained kept a revoked rule. This is older than e5b7ede. | 2864ab7 |
| A VM that left and rejoined groups was sent their rules each time, and a held floor kept every copy. At 2864ab7, 500 changes of one edit on 16 full groups had not been applied after 100 s. | 8f07e14: 3 ms. A host keeps a group until its last member has left the window. |

Two costs stay, by reading: a group that swings about 256 hosts is resent to all of them at each narrowing, and admission charges for no resent rule.
With 8f07e14 the property test bounds a host's rules by the window's members, where it took the newest version's. It now does so on every seed, and reloads the ledger.

| alteration | verdict |
| --- | --- |
| The rolling restart counts sessions; the salvage reads from its source first (f960cca) | **Stricter,** since the old check could not fail. The second is **as strict.** |
| Echoes are counted by their numbers (4614509) | **As strict on loss,** over the same echoes. Answers may now overtake each other, which no promise forbids. |
| The demo dates a reuse by the commit's answer (76d81c0) | **Looser, and stands.** The old time could blame a right run. A late answer can now hide an early reuse, and adds to the margin that is printed. |
| Loopback blocks are claimed (144b557); the bench test's folders are on a disk (78a1c38); CI's order (004c1b3) | **No check changed,** and every test still runs. |
| The upgrade's test waits for a ping and for equal digests (a5f23cc) | The digests are **as strict.** The ping is **a little looser, and stands:** host-6 may pause that flow unseen, but must still pass it after two leases. |
| The first lease's test gives its VMs a loaded tenant (68cec11) | **As strict,** and needed since 4d40fc5. No assertion changed. It fails if the gate is never shut, or ignores either of its two conditions. |
| The test of an outage's backlog stops counting its first 200 ms, after it failed with 293 requests against 200 (f9833b9) | **It still caught its fault, but was looser, and is replaced.** See [below](#the-clients-backlog). |
| A new test that a call waits for no slow ones (f9833b9) | **It could not fail, and is mended.** It looked for the VM's name in the path, and that is in the body, so no call was slow. It now checks that eight are held, and fails on the code before f9833b9. |
| The replacement of the backlog's test, and the mended test of slow calls (16f6220) | Read by a second reader, who did not write them. |
| The mutant `fence-skips-old-panel` names a scripted test, after 2,000 seeds did not break its promise (a741a4e) | **As strict on the rule, and looser on the simulation.** See [below](#the-old-panels-mutant). |
| Every simulation checks reports against loads (323b613); the test of concerned hosts judges flows (e0966eb) | **Stricter.** |

Three changes of the product were read too. These faults were reported, and were open at 8f07e14.

| change | finding |
| --- | --- |
| Admission (f89a65b) | **One tenant can cost others a 429.** In the tests' simulated controller it offers 300 revocations a second, of 5,000 edits each. With commits of 2, 15 and 50 ms, others at the peak had 252, 368 and 784 of 3,500 writes refused. Before it they had 0, 0 and 1. |
| The same | For 10 s after a start or an outage, a tenant may fill the window, with grants too. Others' p99 beside a runaway is then 72 ms, from 6. |
| The client (45830dd) | A new call waits behind eight scouts even if the controller is back and merely holds them. Behind calls of 2 s it took 1.8 s, from 5 ms. |
| The agent's backlog (83541f4) | None. |

### The client's backlog

The table has the requests that went to controllers that were down, in ten runs or more of each. The altered test left the first 200 ms unbounded, and gave their share of the limit to the rest.
Its replacement allows 200 early, which is one for each call, and 140 later, which is the old limit less the 60 that were early then. The workload is unchanged.

| client | first 200 ms | later | altered test | replacement |
| --- | --- | --- | --- | --- |
| 45830dd | 59 to 63 | 123 to 129 | passes | passes |
| f9833b9 | 156 to 185 | 116 to 130 | passes | passes, 1,000 times |
| Without 45830dd's logic | 636 to 639 | 7,462 to 7,771 | fails | fails |
| A call that has waited still avoids the controllers that failed it | 155 to 188 | 157 to 185 | **passes** | fails |
| New calls try until 64 wait, and not 8 | 334 to 346 | 121 to 130 | **passes** | fails |

The total may now be 340, where the first test allowed 200. That is the price of f9833b9: about 110 more requests as an outage begins, so that a new call need not wait behind slow ones.

### The old panel's mutant

This is by reading, and from the failed run's output. In the scripted test a majority vouches 3 s into a wait, and the whole panel is then replaced. The change must take a full lease more, to within 30 ms.
The mutant counts only the new panel, and so confirms early on every run. `make mutants` also requires that the test passes without it. No test or invariant was altered, and eight other mutants must still break No lease outlives its session.

What a741a4e gives up is the proof that random seeds reach this fault, and they still do. With the mutant, 10 of the 2,000 broke No lease without what was confirmed, and One firewall was broken 38 times.
So the fault now shows as an early confirmation, most likely because a barrier is cleared before the lease is called lost. Naming that promise beside the test keeps the proof, and the mutant now does.

## After 0.2.3

The review read the diffs of tests and checkers since 2efc5a8, and listed every test whose name had gone. It asked whether each replacement is as strict, or follows from a new definition.

| alteration | verdict |
| --- | --- |
| Twelve conformance cases about guessed or disputed directions, and eight stories of the checker, removed (4a8148d) | **Stricter.** Four of the stories excused a drop. One record leaves nothing to dispute. Each case's danger has a successor in `filtertest/records.go`, and `TestDoctoredFlows` turns the last packet of 18 stories round. |
| The simulation's source ports begin above 4789 (4a8148d) | **Stands.** No rule reaches that port at an outside address, so an answer to it is dropped, as the manual and `explain` say. It is still a needless drop for an outside client that calls from that port. |
| The floor check calls every host unhealthy (4a8148d) | **Stands.** That check only ever reported wrong deliveries. It no longer sees a segment after its server's own SYN, which the main check does on the same packets. |
| `TestProbes` expects the drop at the receiver's host | **Follows:** the sender's host reads no rule. The reason and the count are as before. |
| `TestUpKeepsItsData…` passes `-t` only where it applies | **Stricter.** A flag with no effect is now refused, and the test also checks the drops. |
| A VM is owed no packet until it is reported running (9f56411) | **Stands.** The wider excuse needs a faulty host, a tenant that it has not loaded, and no report. A cut of all controllers is an outage by the promise's words. Vouches that were sent but not heard count only for seeds that force pulls, and the promise counts from the last vouch. |
| Every run held to 5.5 s and 250 ms (46b4184) | **Much stricter,** from 6.6 s and 2.5 s, with one gap: seeds that lose the controllers' messages to each other are held only to the bound, and not to 250 ms. |
| A VM create could wait for three barriers | **Too loose, and mended** in fcccd76. Any faulty host of the tenant earned it 16.5 s. See [below](#how-long-a-create-may-take). |
| A revocation had 8.5 s to reach healthy hosts after a change of leader | **Too loose, and mended** in 96bd089: the election, and 2 s. |
| The bench's quorum needs every voter once a majority has restarted (e2792fd) | **Follows** the restarted-voter rule. The old test had the wrong time. |
| The simulation's check of the return takes a lease from the second before it (3ba288b) | **As strict** after an outage of over a second. It says nothing of a shorter one. |
| The simulation's lease invariant is off while a restore holds the ledger (deb9b5f) | **Stands.** A restored log cannot know the sessions, and confirms nothing meanwhile. |
| The leader's unit tests have new times (3ba288b) | **Follow** from counting at the last grant. The bound went from 6.5 to 5.2 s. |
| `TestAddressReuse` and a story of the checker use `cut` for `partition` | **Needed,** since a partitioned host now stays current. |
| Sixteen tests of admission became ten of the one queue (56a20cf) | **Stricter** for bystanders: a p99 of 35 ms beside a runaway, from 75. **Looser** for a flood's own writes: a p99 of 3 s, and 4 s as it begins, where a crowd had 0.5 s. The reference states that wait. |
| The tests of `replica`, `wire` and `witness` were deleted with the old link (9079e7d) | **No replacement at first.** Seventeen, two fuzzers among them, were not about summonses. **Mended** in 29efb5e, f098a69 and the simulation's scripts: epochs, loads, revoked hosts, restarts, replays and both fuzzers have successors. They were matched by subject. |
| Seven tests of the nftables filter had no successor (f60bfd7) | **Mended** for five, in `kernel/others_test.go`. The test of mixed filters is smaller than it was. Two tested what is gone: a tunnel that udev could see, and the probing of features. |
| `nft flush ruleset` no longer stops traffic in `TestCluster` | **Follows:** no verdict rests on nftables. `TestWithNoProgramNothingPassesUntilTheRepair` removes what does. |
| A revoked host's renewal is asked for by the test (65709ab); the console's group is pinned to the frozen hosts (41ff331); a client's count of requests (9d17316); two messages (aa7d9b9) | **As strict.** |
| The simulation's pulls are late under a scramble, and no longer lost or doubled (8e6f625) | **Stands.** They go by TLS. Datagrams are still lost, doubled and reordered. |
| No simulated witness's clock runs fast while its vouch matters (de412ac) | **Stands, and narrows what was true.** Seed 5101738 ran one at 1.5 times the true rate, outside the 1% that the promises assume. In 0.2.3 such a clock cost only its own host. It can now end the wait for another host's lease early. The wall is still checked under every clock. |
| Three pairs of faults get more time (89f9ac1) | **Looser, and follows the promise.** A host that returns and dies again has had a new lease, an old session is waited out for 5.5 s and not 5, and an outage may delay either of a grant's barriers. Each has a case that fails a millisecond later. |
| A drop on an excused host is recorded as a drop (5bd4ced) | **Stands.** That host is owed no packet either way. |
| The consensus tests of speed cap a sync's chance delay at four quanta (f706e36) | **Stands, and is a little looser.** The old tail had no bound, and failed the unchanged 99 ms with a follower that was simply dead. The tests of safety keep it, and a stuttering process is added. |
| Only a SYN from the record's own host ends a connection in the checker (3a6100d) | **Follows** the definition: a SYN ends its sender's record, and a VM's old host has none. A new story fails if the SYN from the right host does not. |
| A hand-over that a follower passes on is a change of leader; vouches excuse only a host that pulls (0d09c6c) | The first **follows.** The second is **stricter.** |
| The test of loss on a stream is skipped without root (e53f949) | **Stands.** It skips only on `EPERM`, and never for root. |
| A VM that has not started is owed nothing once its host has pulled for a whole wait (30f1865) | **Looser, and stands.** It covers only a VM that was never reported running, whose host lacks its tenant. The guarantees list that gap. |
| So is one that was placed a whole wait ago (9e10ab1) | **Looser, and stands,** on the same terms. |
| A simulated snapshot takes no longer than the history that is kept (8ff6de4) | **Stands, and leaves a case untried:** a host that needs over 30 s for a snapshot. The guarantees already have it fenced after 4 s. |
| A script cuts its replica from the witnesses too (e8b9a7a) | **As strict.** Otherwise witnesses may rightly keep the host's lease. The expectation is unchanged. |
| Beside three runaways, others' p99 must be under 45 ms (03543f5) | **A new test, and it can fail:** 70 to 75 ms with the change taken out, and 36 with it. The limit was fitted to that result. It guards against a regression, and does not show the target of 1.5 times the clean figure. |
| `make test` runs the bench's tests alone and without the race detector (b167a6f), and the two simulations without it (078e4fa) | **As strict on every promise:** no limit, workload or seed changed. **Looser on races.** The bench's driver and workers are no longer watched for them by `make test`. Controllers and agents still are, in their own tests of real clusters. |
| The simulation's lease invariant lets go of a host that loses a tenant and regains it in one command (cbe3ec0) | **As strict** as for a host that does so in two. It applies only if none of the tenant's VMs there is older than that command, so the host had acknowledged the end of the last. Its new VM comes only with every change before. |
| The simulation restores no cluster in which most witnesses are cloned (23d8dfb) | **Looser: a failing case became an assumption.** Seed 900056024 showed a lease that outlived a restore. No backup can know of a clone, and the guarantees now say so. It counts every cloned host, witness or not, so it skips more restores than it must. |
| A packet whose stamps contradict each other is judged with them swapped (326d22a) | **Stricter.** It was left out before. The run still fails as an unsound record. |
| Tests wait until a frozen process has stopped (69a8d10); the test of the largest policy has no client's time limits (4c7f9ed) | The first is **as strict.** The second **stands:** it tests what an apply accepts. It no longer shows that the client's default limit suffices for that policy. |
| A simulated VM that has been moved away and back keeps its port when the first move arrives late (9e10ab1) | **Stands, and leaves a case untried.** A real agent ends that VM and starts it again, and it is owed nothing until then. The simulation no longer tries that restart. A port that stays can only pass more packets, and each is still judged. |
| A wait's slack is 250 ms, with no round trips on top (6bf6834); a filter with a lease must hold every confirmed change (5676e6a); a flood's writes are served within a lease (192860a) | **Stricter.** |
| The audit lets an allowed datagram open a flow unseen, if it left within 250 ms before its receiver's sockets opened (0cd0826) | **Looser, and stands.** Seed 672854's record agrees: the create was answered at 34.295 s, the allowed datagram left at 34.338, the sockets opened at 34.352, and its reverse passed at 34.407 and was dropped after the revocation. The first arrival is inferred. The check can now miss a wrong allow only on the exact reverse of such a datagram that was in fact lost, whenever its direction is allowed. At most 446 of that run's 83,498 datagrams between servers qualify. A new case holds that a denied one opens nothing. |

### What the checker used to let through

Each now fails in a test that doctors a clean record.

| hole | test |
| --- | --- |
| A packet after a revocation, with the reverse flow allowed; one on a grant that was never answered | `TestDoctoredFlows` |
| An allowed packet that vanishes | `TestPacketsThatNeverArrive` |
| A wait over the bound, beside a follower's fault, behind a host that died long before or was once held, or of a VM create | `TestBoundedWait`, each to the millisecond |
| A restarted host that goes dark in an outage | `sim`: `TestARestartedHostThatGoesDarkInAnOutageIsCaught` |
| Reads that were skipped; data on tmpfs | `TestARunThatProvesLittleIsInconclusive` |

All seven workloads that partition a host also cut one. One leniency stays: in the bench, load may explain any wait up to the bound, and a machine that stalls turns a missed 250 ms into a count, `slow_under_strain`. The [outside audit](audit.md) has neither.

### How long a create may take

The promise bounds a barrier. A create passes one, or two behind a revocation, and then waits for its host to start the VM and say so. Nothing promises a time for that.

| limit | result, with 900 creates a minute on 12 hosts, on two seeds |
| --- | --- |
| Three waits, for any faulty host of the tenant | Passes, and would pass 16.5 s. |
| Its barriers, and one wait more if the VM was moved (96bd089) | **Wrong.** It failed creates of 5.8 to 6.0 s on a host whose messages each took 2 s, which held no barrier too long. |
| Its barriers, and one wait more for its own host alone (fcccd76) | Passes. Chosen. |

So a create of 7 s is rightly accepted on a partitioned host, and no longer beside one. In those runs the slowest under a partition took 1.5 s.

## After 0.1.0

The changes since 933fd0a were read against the promises by someone who wrote none of them. No fault of safety was found: no packet wrongly allowed,
no revocation confirmed early, and no data lost. The poller, the pumps, snapshot format 2, the waiters and the throttle were only read.

### Checks that were altered

| alteration | verdict |
| --- | --- |
| The simulation's slow loads stop moving a tenant of over 100 pieces (seed 4116685) | **Stands.** It changed a workload after a failure, but what failed was the simulation's own 5 s to recover, in pieces of 40 bytes. A hundred real pieces are 13 MB. Without the cap, none of 65,000 seeds failed in that way. |
| The check of the return takes snapshots for service (seed 3004657) | **Too loose, and replaced** in 25a6fe6. One piece excused the host for the life of its connection. It now has a second from its last piece. |
| The audit's item 3: one barrier behind one stopped host | **Strict.** Two hosts in one fault still earn two barriers, and rightly: one may have acknowledged the first. A host counts if it ever had the tenant, as before. |
| The audit's item 4: no excuse for a host that its controller got fenced | **Strict.** The excuse is gone. But a slow load is recorded as a fault of the host, so a fault of the controllers during one excuses it, and its revocations are not timed. The guarantees list that fence as a gap. |
| The throttle's limits, loosened after they failed | **Partly taken back** in a2bd56d. The tests run on a simulated clock. In 25 runs the runaway had 3,954 to 4,070 served and the heavy tenants a p99 of at most 81 ms, so 3,000 and 250 ms are back. The controllers' balance was 2.6 to 2.7, and the limit is now 3; nothing promises the first guess of 2. Small tenants' 53 ms misses the guess of 30, and the limit of 75 is inside the aim of 100. |
| `TestFormat1` became `TestStoredFormats` | **As strict.** The old log and snapshot are untouched, and must give the same bytes. A field that packing left out would cancel out there, and another test covers that. |
| The test of silent hosts was rewritten for the pump | **Looser in one point, and mended** in 43819eb. It called the sweep itself, so a pump that never swept would have passed. |
| A rebooted kernel host | **No check changed.** The product now takes its first lease later, by up to 3 s. |
| The bench does not retry a 429 | **Stricter for latency,** since a refusal counts as never enforced. A refused change cannot break Bounded wait, so "every promise held" under overload speaks only of accepted changes. |

The review altered one check itself, in d6ff481. Seeds 5204262, 5222754 and 5234741 failed the check of the return, with or without the review's change to the witnesses' tries.
It looked at one instant, in which a host was following a later summons. A host whose lease a replica has renewed since the return now gets one more second for that move.

### Faults found

Each has a test in `replica` that failed first.

- **A VM was `running` while its host denied its tenant.** After a load of over 6.4 s its grant is confirmed, and its host now keeps its lease, so nothing held the status back.
  Since 27b4a66 the agent withholds the report until the load has ended.
- **A witness took 117 s to reconnect to controllers whose reads took 700 ms,** where any other host took 0.7 s. It gave a greeting 600 ms at most, but for one try in 251, and
  controllers that slow summon no one. No host can be fenced while the witnesses are away. Since ff3cee5 the seats take turns at a patient try, one in 29 each, and it takes under 20 s.
  A panel of one or two has no seat to spare, and keeps the old pace.
- **An outage just after a summons kept every witness waiting for 3 s** (seed 5310133 at d6ff481). A summoned try had no short limit, since the next summons was to end it. It now ends 600 ms after the last one.

With all of these, the 25,000 seeds from 5400000 passed, and no healthy host was fenced.

### What stays

Bounded wait was promised at 1.5 s of suspicion unless over 5% of the hosts are quiet. A leader whose reads take over 250 ms, or that does not hear the witnesses promptly, now waits 30 s as well.
The guarantees call such a leader not stable. That narrows the promise, in return for never fencing a healthy host for its controller.
