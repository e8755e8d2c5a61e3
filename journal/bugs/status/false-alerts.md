# A follower raised alerts about a healthy fleet

[Bug 71](../../bug-numbers.md). A model tester of the connectors found it, with Prometheus and the shipped rules.

**How it showed.** One follower was cut off from its peers, and alerts said that witnesses were silent, hosts had no lease and a rollout was stuck.
A follower restarted, and an alert said that many hosts had been fenced.

**Cause.** The rules took the worst figure of any controller, though one that is cut off hears of no host. And counters counted the log's replay, which Prometheus reads as a reset and then as new events.

**Fix.** Every rule about the fleet reads the leader. Counters, and the log's lines about fences, begin once the controller has caught up.
`PalisadeFrequentElections` had the same fault with an emptied disk, and now follows the highest term. The follower itself raises `PalisadeControllerStuck`.

**Tests.** `packaging/test/alerts.yml`, which `make check-api` runs, and `TestARestartedControllerCountsNothingAgain`.

**Cost.** With no leader, only `PalisadeNoLeader` speaks for the fleet. Operators must install the new rules.

**Not done.** A follower still exports its old figures, since dropping the series would break queries that name each controller.
