# A careless client killed a controller, and held up its neighbours

[Bug 59](../../bug-numbers.md). The [trial of excesses](../../decisions/exhaustion.md#seven-at-once) found it, and its cap was then raised. Nothing ran it in CI.

**How it showed.** One tenant sent seven kinds of excess at once. At a cap of 1 GiB above its idle size the controller died. With no cap, another tenant's revocation waited 2.1 and 5.3 s.

The cap had also stopped binding. `hugepages.Use` maps 4 GiB at the start, so a later `RLIMIT_DATA` counted none of the heap's growth. The test now starts the controller
under a limit that leaves `Use` nothing to map, and the controller died in the first run. So the test runs without huge pages. Each careless client is now a process, since the other tenant had also waited behind its goroutines.

## Memory

The live heap was 220 to 390 MB. The rest was garbage and holes: a block of megabytes finds no room in a busy heap, so the runtime gives holes back and maps more. The cap counts both.

| change, each on top of those above | mapped above idle, MiB |
| --- | --- |
| none | 1,023; 1,053 |
| The turns below | 830; 954 |
| A record of history is read into room of its own size. A buffer that doubled took 32 MB for one of 10. | 876 |
| The collector's least limit is 750 MB, not 875. | 769 to 913, in seven runs |
| An answer is encoded into pieces of 32 KiB, not one block that doubles. | 653 to 701, in four runs |

A pool for the records' room made no difference (793 to 959), and was not kept.

## The other tenant's wait

| cause | fix |
| --- | --- |
| While writes waited, all connections were read in one line, 2 KiB at a time. The other tenant's stood behind some 900 of the flood's. | The line is shared by tenant, and by address before a token is shown. A connection that is shed leaves it. |
| A flood of reads, handshakes or long answers took no turns at all. | Every read of a connection takes one, and so does each part of a long answer. |
| Requests with an unknown token stood in hundreds at the log's lock, before each step of a commit. The slowest revocation took 0.7 to 2.7 s. | A turn passes that lock, so no more is read while they stand there: 0.1 and 0.3 s. |

With seven at once the slowest revocation then took 0.16 to 0.66 s, and under 0.3 s in most runs. The median was about 20 ms. All of this ran on 4 cores of a busy machine, which the controller, 12 hosts and the clients shared.

**Tests.** `make test-excess`, in CI, fails if the controller dies at its cap, or the other tenant gets an error or waits 2 s. `api`: `TestAConnectionIsReadBeforeMostOfAnotherClientsMany`. `history`: `TestALargeFrameIsReadIntoRoomOfItsOwnSize`.
Only the first covers the pieces and the log's lock, and not in every run.

**Cost.** None was timed. Each 2 KiB that a client sends costs a system call, a yield and a few locks, so a large upload is slower, and far slower while the cores are full.
By arithmetic, a controller of 4,000 hosts collects about a tenth more often. CI takes about two and a half minutes more.

**What is left.** A flood still fills the cores, so the bench's 250 ms are not always kept. With three such clusters on the 4 cores, thousands of unread small answers held one revocation for 1.3 s.
A new connection from the flood's own address waits behind the flood's handshakes.

`TestKnownAFloodThatFillsAControllersCoresMakesARevocationLate` shows that. We tried to take the flood in more slowly, with seven at once on two cores of a busy machine, in three runs each:

| | the slowest revocation, ms | p95, ms |
| --- | --- | --- |
| As it is | 262; 290; 494 | 170 to 196 |
| Two turns at reading, not four, so that a tenant has one | 257; 264; 310 | 112 to 140 |
| Four yields in each turn | 422; 423; 527 | 165 to 236 |
| As it is, with the careless clients on a third core | 136; 238; 274 | 79 to 123 |

Neither change brought any run under 250 ms, and both would slow every client's requests, so neither was kept. By the last row, part of the wait is for the clients' own use of the cores.
The rest was not traced. Go cannot put a revocation's goroutines before those of requests that are already in.

**The audit's runaway** now also uses rule sets, lists of blocks, shared ends and large reads. One run, with seed 1 on three cores of a busy machine, cost its neighbours no packet and no 429, and nothing passed after a confirmation.
But it failed on time: 233 revocations took over 250 ms, and up to 2.3 s, 506 other waits were too long, and 4 packets passed on late revocations. The audit itself could not keep time for 36 s of that run, so the product's part in this is not known.
