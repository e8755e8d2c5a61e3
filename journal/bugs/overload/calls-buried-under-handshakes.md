# One probe buried a slow controller under handshakes

**Found by** `TestDemo`, with all the tests of `cmd/palisade` at once on four cores.

**How it showed.** A probe failed after 10 s with "the host of VM shop could not serve the request", though changes took about a second. Of nine demos at once under the race detector, four failed so. In a build that logged them, one host had made over 170 requests that were slow or failed.

**Cause.** A controller tells a host of a call every 100 ms until the host has fetched it. The host began a request for each of those datagrams, and each needed a connection of its own while the others were open. So once a handshake took over 100 ms, handshakes piled up, and the call's result waited behind them.

**Fix.** A host makes one such request to each controller at a time, and one more afterwards if it was told again meanwhile. The cost is that a request whose packet is lost waits for TCP to repeat it, where another used to overtake it.

Of 14 demos at once on four cores, under the race detector, none passed within 80 s before the fix. With it six pass, and no call fails. In the other eight, a part of the stream of 1,000 packets goes unanswered. A probe waits only 500 ms for answers, so on the starved machine they may merely be late. We have not proved that.

**Test.** `TestASlowReplicaIsAskedForItsCallsOnceAtATime` in `agent`.
