# A grant waited for a load that had lost packets

*Superseded by [One way to pull](../../decisions/pulls.md).*

The lossy load of [bug 82](../../bug-numbers.md). The audit found it, and its limit was [loosened at the time](../tests/limits-loosened.md).

**How it showed.** A host got its first VM of a tenant while packets were being lost, and that tenant's next grant took 400 ms or more. The audit allows 250 ms.

**Cause.** A grant waits for hosts that load its tenant. A load went by TCP alone, which waits 200 ms after one loss and longer after two.

**Fix, for loads of up to 32 KiB.** A load that has taken 100 ms already pings its replica. If the answer comes within 50 ms, the host also asks for the load in datagrams, as a *hedge*.
It asks for what is missing at each further answer, for half a second. A replica answers a hedge only if all of it fits one window of 32 parts, and begins one only while under 32 of its 128 fetches are open.
So a full link, a busy replica and thousands of hosts that load at once get few hedges or none.

On real programs, with a host's TCP dropped for 350 ms, a grant took about 95 ms in place of 400, with 200 rules and with 1,400.

**Tests.** `TestAGrantDoesNotWaitForALoadThatLostPackets`, `TestALoadOnASlowLinkIsNotFetchedToo`, `TestHedgesLeaveRoomForHostsThatHaveNoOtherWay`.

**What failed.** At first any quick answer began a hedge. Pings have no numbers, so on a link of 120 ms the answer to one passed for a quick answer to the next. One slow answer now ends it.
A hedge also asked for the host's VMs, so a neighbour's user data made it too large, as a model tester showed. It now leaves them out (`TestUserDataDoesNotMakeALoadTooLargeToHedge`).

**Cost.** A small load that is merely slow may be sent twice. A replica may encode a large one and drop it, 32 times in 2 s at most. A fetch has one more field.

**What is left.** With 2,000 rules the grant still took 410 ms (`TestKnownAGrantWaitsForALargeLoadThatLostPackets`), and a host over 50 ms away gets no hedge. Both are within Bounded wait.
Larger hedges were not built. Fetches have no congestion control, and an answer to one ping does not show that a link can take more than one window.
