# An outage's backlog, and controllers short of CPU, make revocations late

[Bug 77](../../bug-numbers.md). The bench's `outage-backlog` and `starved-controllers` found it. **The first is eased, and neither is fixed.**

All runs here had 4 cores of a busy machine for controllers, hosts and the driver.

## The backlog

**Cause.** A controller puts revocations first only among the requests that it has read. Reading, serving and refusing the grants takes the processors that the revocations need, so both kinds finished together.

**Change.** The Go client holds an outage's other calls until its revocations have had their answers, for `AttemptTimeout` at most.

We ran 100 hosts, with 16,000 calls waiting after an outage of 10 s. Times are seconds from the controllers' start. The first answer came after 1.2 to 2.3 s, with the machine's load.

| the client | runs | median revocation | last revocation | last grant | grants refused | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 5 | 2.5 to 3.1 | 3.9 to 5.1 | 4.2 to 5.2 | 14 to 2,530 | all inconclusive: some were late or refused in stalls |
| sends revocations first, and grants right behind (not kept) | 2 | 2.7, 3.5 | 4.8, 5.8 | 4.9, 5.9 | 784, 1,288 | the same |
| **waits for the revocations' answers** | 6 | 1.6 to 2.2 | 2.7 to 4.3 | 3.2 to 5.3 | 0 | none late |

Sending first gains nothing, since a whole backlog leaves its client long before much of it is served.

**Test.** `client`: `TestAnOutagesGrantsWaitForItsRevocationsButNotForLong`.

**Cost.** After an outage a client's grants and reads can wait 2.5 s more, or about 1 s if a revocation waits for a dead host. Other clients than the Go one gain nothing.

**What is left.** With 40,000 calls waiting on the same cores, the last revocation took 13 s, 268 were refused, and the driver itself was 3 s late. Clients do not wait for each other's revocations, nor for their own past 2.5 s.
The full workload, of 4,000 hosts and 60,000 calls, has not been run with this client. `known-issues/size/outage-backlog.py` stays its expected failure.

## Short of CPU

Three controllers share one core, under 2,000 changes a second for 15 s. One run each:

| the controller | accepted of 30,304 | accepted revocations: p50, p99, ms | late packets | other promises broken |
| --- | --- | --- | --- | --- |
| as it was | 4,047 | 270, 1,350 | 178 | Bounded wait |
| [connections are read in turns by tenant](careless-client.md) (kept for that bug) | 6,238 | 280, 1,390 | 324 | Bounded wait |
| and a thousand turns of revocations to one of grants (not kept) | 7,556 | 210, 1,080 | 241 | Bounded wait; Good neighbours, 42 times |

Order does not cure it. Revocations alone are over twice what the core can take, and three quarters of all requests must be read only to be refused.
To keep 250 ms a controller would probably have to refuse revocations of tenants under their fair share, which another promise forbids.
`known-issues/size/starved-controllers.py` is the expected failure, and was seen to fail.
