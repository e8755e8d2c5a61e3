# The packet path of the userspace filter

[flows.md](flows.md) has since replaced the guessing and the table described here.

Figures are from a shared 32-core AMD EPYC virtual machine with Go 1.26, under other load.

## The problem

A verdict is about a flow, but a filter sees packets. Something must say which end initiated, and
three promises pull on that record:

- A revocation cuts open connections, so the record may never admit a packet by itself. In early
  trials `ct state established accept` passed every packet after a revocation.
- An address's next owner inherits no connection. In the same trials a record kept by address
  delivered 50 of 50 old replies to the new owner.
- An allowed flow loses no packet, though one host may reboot and forget it while the other is healthy.

So a record only gives a direction, and every packet is judged in that direction against the present
window. Records live in the VM's port and name the peer by VM id as well as by address. Reuse then
needs no flush: the old record never matches again.

## Who initiated

One "reply" bit in the tunnel header makes the hosts agree while both remember the flow. It is not
enough once one has forgotten. The test `TestResponderMaySpeakFirstAfterEitherHostReboots` has eight
cases: TCP or UDP, either host rebooted, and the reverse direction allowed or not. In each the responder
speaks first, and then the flow is revoked. Each row below is the filter with one line of `judge.go` changed.

| design | result |
| --- | --- |
| the receiver needs its own record to take a reply | 4 of 8 cases drop the reply: all those in which the initiator's host rebooted |
| a sender with no record takes its VM for the initiator, and drops what that does not allow | 2 of 8 drop the reply |
| the receiver always believes the bit | 8 packets pass after the revocation, and the conformance suite sees replies delivered that answer nothing, one kind of them to an address's next owner |
| **two bits: reply, and sure** | all 8 pass |

A host is *sure* when it saw the flow open, or has heard the peer. A sure host is believed, and the
receiver rebuilds its record from the packet. A host with no record guesses: "initiator" if the rules allow
that, or else "reply" if the rules allow the reverse. The receiver's own record overrules a guess, and a
guessed reply with no record behind it is dropped. A flow thus lives as long as either host remembers it.
Whatever the two conclude, each judges the whole flow in that direction, so a wrong belief can only pass a
packet that the VM could have sent as a new flow.

The cost is that some denied packets travel to the other host before they are dropped. They are never delivered.

If both hosts forget a flow and the rules allow both directions, whoever speaks first is the initiator.
Nothing can tell otherwise.

### A wrong guess: "sure" means the same in both filters

The kernel filter marks its replies as sure too. But conntrack knows addresses, not VM ids, so its record
outlives the peer. A userspace host that believed it would hand an old flow's replies to the address's next
owner, wherever the rules allow that VM the same flow. This was found by comparing the two designs, not by a test:
the conformance suite runs one kind of filter at a time. A third bit, "tracked by address", now
cancels "sure" for a userspace receiver.

### Denied packets keep a record alive

If only allowed packets refreshed a record, a responder that kept sending after a revocation would outlast
it, and its packets would then count as a new flow in the other direction.

## Bounding the table

Each VM may have 65,536 flows, in two generations of a plain map. A packet moves its flow to the young
one, and when that is full the old one is cleared. There is no list, no timer, and no walk whose order could
matter, so the simulation stays deterministic. An eviction does little harm, because the peer's host restores the record.
Expired records are swept when the table has doubled.

Making a new map at each turn cost 433 bytes of garbage for each new flow. Reusing the old one cut that to 30.

## Other choices

- **Ports carry IP, not Ethernet.** A simulated VM then has no MAC address or ARP to forge.
- **Fragments are reassembled before the verdict**, at both hosts, with at most 32 datagrams waiting for each VM and
  direction. Any overlap discards the datagram. Judging the first fragment and remembering the verdict would
  pass the rest after a revocation, and cannot handle reversed order without a queue anyway.
- **IP options are refused.** A source route would change the destination after it was judged.
- **The lease reads `CLOCK_BOOTTIME` for every packet.** Go's monotonic clock stops in suspend, so a host that woke
  would still hold its old lease. The read is a real system call: 315 ns against 60 ns for `time.Now`. That is small beside
  the two socket calls that each packet also costs.
- **One lock for a host.** It covers the lease check, the verdict and each update, so an update is atomic by
  construction. Deliveries run outside it.

## Figures

`go test -run '^$' -bench . ./internal/filter/userspace`, median of three runs. A packet goes through
both hosts, with no socket between them and an injected clock.

| | |
| --- | --- |
| a packet of an open flow, 1 rule | 467 ns, no allocation |
| the same, matching the last of 60 rules | 1,040 ns |
| a packet that opens a flow | about 1,600 ns (two runs) |
| an idle filter with its socket and 30 ports | 8.2 KB and one parked goroutine |

## Can the suite fail?

The conformance suite passed at its first run, which proves little, so it was run against the deliberate faults.

| fault | cases that fail |
| --- | --- |
| `established-not-judged` | 6 of 28 |
| `floor-and-head-only` | `RegrantWaitsForTheFloor` |
| `facts-intersected` | `SwapsUnderTraffic` |

Its first version asked that either host alone enforce any revocation. That is more than the promises need: the responder's
host judges the whole flow, and the kernel filter at the initiator checks only egress. The case now asks for exactly that.
That left two things untested, which now have cases: a flow that only the responder's host refused has no replies, and that host alone sees an
initiator leave its group. The first is [a real trap](scoped-delivery.md#what-the-checker-found). Both filters passed both.
