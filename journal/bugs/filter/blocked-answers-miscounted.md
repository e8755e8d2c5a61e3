# Answers that a block or a quarantine stopped were counted as `no_flow`

Found by a model tester of release 0.4.0, with real sockets.

**How it showed.** `vm flows` listed a masqueraded connection, and said of its refused answers that they belonged to no open flow.

**Cause.** If a reply's flow is denied, the filters drop the verdict and judge the packet as a call. A packet to a NAT address can be no call, so it got the reason for a missing record.

**Fix.** Such a packet is dropped with its flow's verdict.

**Test.** `StoppedAnswersGetTheirReason`, for both filters.

**Cost.** None for a packet that passes.
