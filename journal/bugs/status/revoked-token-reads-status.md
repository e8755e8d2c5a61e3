# A cut-off controller shows its status to a revoked token

A bug of 0.3.0 with no number, still open for `status` and metrics. Found by a model tester of the clients.

**How it showed.** A follower that was cut off before an operator's token was revoked answered it on `/v1/status`, `/metrics` and `/v1/latency`. Every other route gave 503.

**Cause.** Those three answered without a quorum, from the tokens that the controller last knew.

**Fix.** `/v1/latency` now checks the token in a linearizable read, like any other route. Nobody needs it in an outage.

**Why the other two stay.** Take two runs. In one, the other controllers die. In the other they and the hosts are cut off from this one, and then revoke the token.
This controller gets the same messages in both, so it gives the token the same answer in both. In the first, the token is good, and `status` is promised to name the controllers that are lost.
So either that promise or the revocation must give way. The answers hold counts and the names of hosts, controllers and tenants, and change nothing. They end when the controller catches up.

**Not taken.**

- Refuse after some time without a quorum. The token works until then, and the operator is blind in a long outage.
- Refuse once a host names a version that this controller lacks. The survivor of an outage under load lacks the last commit too, and a full cut hides the hosts.
- Have a scrape wait for a read first. It must still answer when that fails, and every scrape in an outage would take 2 s.

**Tests.** `TestALaggingReplicaShowsARevokedTokenNoLatency`. `known-issues/api/revoked-token-reads-status.py` shows what is open.

**Cost.** The console draws no time to enforced while its controller has no quorum.
