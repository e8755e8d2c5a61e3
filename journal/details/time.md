# Details of time

These add to [the manual's page](../../docs/operators/time.md), which explains the terms.

## The date

The API gives and takes dates. The **date** is the cluster's clock plus an offset, which follows the voters' clocks.

| the voters' clocks | what happens |
| --- | --- |
| Half of them or fewer move, or most do not agree to within 2 s. | Nothing. |
| Most agree, and are up to a second from the date. | The cluster's clock runs up to 1% faster or slower, until it is within a tenth of a second. |
| Most agree, and are further from it. | The date is set, and the operators' trail says so. |

When the date is set:

- Whatever was given a `--ttl` keeps its life, and shows the date at which that now ends.
- A rule or a block that was given an `until` keeps that date. If the date has leapt past it, the rule ends for good.
  The block is [not lifted early](../../docs/guarantees.md#promises): it stays for the time that it had left, but for a day at most.
- If the clocks have returned to an earlier setting, or the last one had stood for under a day, that one counts as a mistake. The history and the usage of that time get their true dates.
  What happened under a setting that had stood for longer keeps its dates.

## After a reboot

A controller that restarts goes on by its steady clock. One whose machine has rebooted takes the time from the first of these that can tell it:

1. Another controller that has run on.
2. Hosts that have run on. The leader waits up to 3 s to hear them.
3. Most of the voters and witnesses, if they agree on how far their own times of day have moved since the cluster last ran. A witness has no vote if it had been silent for a minute by then, or is [declared off](../../docs/operators/operations.md#failures).

So a lone controller with no host goes by its own time of day, and so does `palisade up`.

## After a restore

Until the lone voter's time of day has once agreed with the date, it sets the date only together with most witnesses.

## If the clock has stopped

| while the clock is stopped | |
| --- | --- |
| Rules that have an end | They pass no packets on hosts that have rebooted, and are kept. `explain` says so. |
| Changes that give something an end | They get a 503. All other changes work, and are dated by the leader's time of day. |

Whatever was to end by that date then ends for good. If the date is earlier than the clock had reached, no time counts as having passed.
The API has `GET /v1/clock` and `POST /v1/clock/start`, and the Go client `Clock` and `StartClock`. [The journal](../decisions/cluster-clock.md) has the design.
