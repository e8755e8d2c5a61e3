# A cut-off controller shows its status to a revoked token

A bug of 0.3.0 with no number, still open. Found by a model tester of the clients.

**How it showed.** A follower that was cut off before an operator's token was revoked answered it on `/v1/status`, `/metrics` and `/v1/latency`. Every other route gave 503.

**Cause.** Those three answer without a quorum on purpose, from the tokens that the controller last knew.

**Fix.** None. A controller that is cut off sees exactly what the last survivor of an outage sees, so it can only refuse in both cases or in neither. To refuse would blind the operator and the alerts when they matter most. The answers hold counts and the names of hosts, controllers and tenants with a rollout, and change nothing. They end when the controller catches up.

**Test.** None in Go.

**Cost.** None.
