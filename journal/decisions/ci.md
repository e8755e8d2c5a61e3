# CI

Its tests of clusters judge promises in real time, and its searches take every core. At first all ran side by side, and the searches starved the clusters.
[The last section](#a-dependable-ci-for-07) has the present order. In `make test` the bench and the two simulations run after the rest, without the race detector.
That took the simulations from 930 s of CPU to 160, and the bench's median change from 107 ms to 12 to 21. The price is that no test looks for races in the bench's driver.

## Runs

All were on one 32-core VM with the packages already installed, and other work beside them. Times are in seconds.

| commit | build cache | load | build | lint | test | dist | upgrade | terraform | qemu | api | mutants | in all | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 68c345e | cold | up to 270 | 135 | 146 | 387 | 40 | 100 | 24 | 46 | 66 | 448 | 970 | test, dist, mutants |
| 736d9f7 | warm | 16 to 84 | 47 | 31 | 139 | 100 | 95 | 14 | 45 | 7 | 116 | 312 | test |
| b9c63ae | cold | 57 to 121 | 112 | 102 | 180 | 95 | 96 | 35 | 62 | 25 | 146 | 442 | test |
| 69a8d10 | warm | 74 to 170 | 33 | 18 | 145 | 112 | 120 | 25 | 60 | 13 | 125 | 352 | lint, test |
| 4c7f9ed | warm | 29 to 88 | 19 | 9 | 175 | 97 | 97 | 13 | 41 | 7 | 79 | 274 | nothing |

The failed `test` stages of the third and fourth runs stopped before the bench and the simulations, which take about 70 s more.

## What failed, and why

| symptom | cause | fix |
| --- | --- | --- |
| The demo said that an address was reused too early. | Its cut was a signal, and we infer that the host acknowledged the delete before it handled that. | The cut is a file, read at each datagram. 24 of 24 demos then passed, eight at a time. |
| The console showed a frozen host as done. | The same with SIGSTOP, which took up to 3.6 ms to stop a controller. | `Process.Freeze` waits for the stop. |
| The largest policy ended in a 429. | The client gave an apply 2.5 s, and its retry was refused while the first attempt still held the turn. | Calls on a whole policy get 30 s more. Under the race detector that was still too little, so the test's client has no limit to speak of. |
| A write after `Close` gave another error. | A late flush replaced it. 400 runs did not repeat this. | `Close` forgets what waits. |
| A bystander's change took 289 ms, where 250 are allowed. | Four drivers shared one process under the race detector. | Above. No limit, workload or seed changed. |
| Three mutants were not caught as their files said. | The files had fallen behind the code. | They were fitted again. |
| At a load of 250, `TestPartsStartedApart` lost six healthy leases and `TestAddressReuse` waited 8.7 s. | Its hosts ran under the race detector, and controllers had lost their majority for a while in the second. | [The bench measures its stalls](../bugs/tests/bench-failed-when-busy.md). |

## A search for other flaky tests

After curl's two wordings of a timeout (194064c), we read most tests that keep real time. Those of the API's real clusters and of consensus also ran five and four times, with the test's process stopped for up to 0.4 s about once a second. None failed so.

| weakness | seen? | change |
| --- | --- | --- |
| The kernel tests left programs in their VMs, and so every VM. One `iperf3` was still running after five minutes. | in both runs that we checked | They end each program's group. |
| `TestPartsStartedApart`: a bystander's create took 292 ms, and the bench saw no strain. | 1 run of 13, at idle priority and a load of 30 | The limit stays. CI runs the bench's tests and the simulations after its other stages, which we expect to add 40 s. |
| The rolling restart looked for a word that agents no longer log, and so could not see a fence. | by reading | It counts each agent's sessions. |
| Ping waits only briefly for its last answer, and one test took an overtaken answer for a lost one. | by reading | Tests count sequence numbers. A restart of 5.2 s fails them. |
| The demo dated an address's reuse by the start of the request, so a slow one looked too early. | by reading | It takes the commit's answer, which is later by one request. |
| Two of some 25 local clusters draw the same loopback block in about one run of 200. | by calculation | A process claims its blocks. |
| A salvage read a follower that may have been behind. The upgrade compared three digests of different instants, and gave a ping 0.3 s. | by reading | They wait for the condition. |
| A bench test kept its controllers in `/tmp`, and is inconclusive where that is in memory. | with `TMPDIR` in memory | It uses `/var/tmp`, as the bench does. |

## Two failures that were not the product's

- curl words a timeout in two ways, and a test looked for one. It now looks for the code, 28.
- The client's tests once died in the race detector. Go 1.26 runs an expired timer of a `synctest` bubble on whichever thread reads it, all under one context of the detector, and the client makes pauses of zero.
  We read that from the runtime's source and take it for golang/go#78156; it was not reproduced. Those tests now run on one processor.

## Cores and files of each package's own

One run of 2,274 s failed four tests that had passed here. A follower's cut was followed by an election, an agent took over 10 s to stop, and a log of one voter needed over 30 s for 15 MB.
We infer that the disk stalled: `go test` links a hundred programs of about 100 MB beside the tests, and the disk was 89% full. The fourth was a known issue that had not shown, and it may now show only sometimes.

So `.ci/seat` gives each package's tests four cores, namespaces, and a folder in memory. The linker's output is in memory too. The packages that test disks keep the real one, as do the upgrades, the guests and the bench.
The test of the large command runs on a virtual clock, and still fails with its fix undone. No limit changed.

Under the race detector the kernel filter's tests take 1,940 s of CPU, `cmd/palisade` 830, the API 680, and no other package over 360. So the first have eight cores, and the longest start first.
We did not run the mutants beside the clusters, which would save about five minutes. They write gigabytes, and a dependable verdict is worth more.
The mutants' and Terraform's clusters keep the disk too. The bench gives no verdict in memory, and there a create was once done before its answer, so a test that fails its wait had no wait to fail. That test now always gets one.

## A search on slower cores

We ran the tests that keep real time under the race detector, with several packages on four cores at once. Then the API, the console, the replica, the controller, consensus, the history, the repository, the CLI and the small packages each ran on one core. None failed.
The guests' tests, Terraform's, the ledgers, the rolling upgrade and the upgrades from 0.4.0 and 0.5.0 each ran once, on four crowded cores. Single runs find only what fails often.

| suspect | what we found |
| --- | --- |
| `TestAGuestThatIsTooBusyToMoveRunsOn` | [Its guest was only twice as fast as the link](../bugs/guests/busy-guest-moved-in-test.md). That is fixed. |
| `TestARunawayTokenShutsNoOtherOut`, once seen to fail 2 of 12 runs | Its clock is virtual, so only the order of goroutines varies. It passed 236 runs, 80 of them with random yields. The slowest request that we timed took 150 of its 250 ms. With a8486877 undone it failed 16 of 24, so we infer that the report predates that fix. |
| `starved-controllers` must show its bug | Five recorded runs refused 35 to 51% of their changes, and one refusal is enough. On four crowded cores it showed after 76 of its 420 s. |
| `TestKnown…` tests whose bug may not show | Those that race already use `known.Race`. The rest have a virtual clock or none, but for three in the kernel filter, which we did not repeat. |
| Recorded folders that age | The tests of `home`, and of each release's folder and backup, pass with `time.Now` patched in their programs to be 50 hours later. |
| The bench's tests | On two cores of a busy machine, `TestPartsStartedApart` and `TestARegionOnStubsLosesAZone` got no verdict in five runs, which would fail CI. On four cores each passed its first run, and CI has four for each. |

Two tests of guests failed because a script of ours had left `/dev/null` writable only by root. QEMU probes for its locks there, and says so in its log if it cannot.
The store then saw no lock on a running guest's disk. So it could be unsealed, and an agent whose store was hidden ended that guest.

CI was not made shorter. Over half of the 320 mutants compile everything from their own package up to a simulation, since Go keys its cache on a dependency's whole object file.
A cache keyed on export data would spare most of that, but it would stand between each mutant and its verdict. It was not built.

## A dependable CI, for 0.7

Two runs had failed after local ones had passed, and a third filled its disk. The kind of the first two is a real deadline, in a program that the race detector has slowed, beside other work.

| change | why |
| --- | --- |
| `.ci/link-first` links every package's tests before any runs. | The seats pinned the tests, but `go test` linked a hundred programs beside them, on every core. |
| Each lane of cluster stages has its own cores. | They shared all, so one stage's compilers and guests could starve another's controllers. |
| The kernel's clusters run one at a time in their seat, and those of `cmd/palisade` two at a time. | Four ran at once on four cores. One at a time, on three busy cores, the first take 271 s and the second 478 s, so two keeps the stage's length. |
| CI stops once the lint or the build has failed. Every stage's log is kept, and each package's time. | A later failure for that cause only hides it. |
| Each mutant compiles in a cache of its own, which begins as hard links to the sound source's and is deleted at once. | Each left about 100 MB in Go's cache, and a whole run tens of gigabytes. The sound cache has about 1 GB, and goes with the run. |

**Not built.** A second, plain build that alone judges the deadlines of those two packages would make the race build's checks weaker, and cost another five minutes. Caching the old releases by commit saves little, since Go's cache has their packages and they build beside the linter.
Running the mutants' compilers during the build gains nothing, since both fill every core.

One whole run on 32 cores gave these times, in seconds. Other work kept the load between 40 and 220 until the end of the mutants, and took about a quarter of the cores after that.

| stage | time |
| --- | --- |
| the lint, beside the build | 208, and 472 |
| the mutants | 883 |
| `make test`; its longest packages were `cmd/palisade` and the API's | 736 |
| the guests with QEMU 7.2, and with QEMU 10 | 452, and 492 |
| Terraform | 425 |
| each upgrade, the rolling one, the packages' guides and the ledgers | 101 to 181 |

It failed twice, both times for a change of this release: a mutant no longer compiled, and the test of encodings filled a new field with bytes that are no JSON. No test missed a deadline.
