# Limits were loosened after failures

The rest of [bug 82](../../bug-numbers.md); [the simulation's part](checks-excused-lateness.md) has its own page. Found by a reading of the history.

| what had been loosened | now |
| --- | --- |
| The audit gave a leader that became slow 3 s (6a0baea). | The allowance is gone. Only a real election earns time. Six rounds of that fault broke no bound. |
| It gave 5.5 s to a grant behind a load on a lossy link (4b67973). | It has 250 ms again, which [a large load can miss](../link/load-lost-packets.md). |
| The largest policy's client had an hour (4c7f9ed). | `TestLargestRequests` uses the client's defaults, as do the two other largest requests, which went round the client. They run without the race detector, which used the time up. |
| The upgrade repeated its check of pings, and of digests, until they passed (a5f23cc). | One ping must arrive, with no second try. Digests are read again only until their versions agree, and must then be equal. |
| The demo dated a reuse by the commit's answer (76d81c0). | The last packet must precede the request again, and the answer by the lease's margin of 105 ms. If only the first fails, the request was slow, and the run is inconclusive. |
| The backlog's test left out its first 200 ms (f9833b9). | The first test is back: 200 futile requests in all. The client sent about 300, since a call joined the backlog only after its first pause, and new calls tried every controller until eight had. Now it joins at once, and one is enough. 400 runs sent 177 to 192. |

**Cost.** Just after an outage, a new call waits for a scout's answer if any other call does, where it took eight.
