# Rules and blocks that expire

*What this page says of the time of day and of wrong clocks is superseded by [the cluster clock](cluster-clock.md).*

The leader logs each expiry, in the order of deadlines, as a change like any other. So the barriers, the trail and `explain` need nothing new.
One command ends the rules of at most 100 groups, and the leader paces those commands, so that a round hour does not hold up other revocations. No block is lifted before a rule that was to end first.

## The backstop

Witnesses keep a lease through any outage, so a rule that only the leader ended could last for ever. Hosts get each rule's deadline, and the agent ends it before it asks for a lease.
An agent that cannot do so asks for none.

| how a host could know the time | why not, or why |
| --- | --- |
| Its own time of day | It may be wrong by any amount. |
| A remaining life in each update | A snapshot or a cached update would need one for each reader, and a restart would need each rule's start on disk. |
| The controllers' time in each grant, counted on by the host's steady clock | Chosen. It is one mark for a host, which the agent's memo keeps across a restart. A reboot loses the clock, and the lease too. |

The agent counts 1% slow, so that a fast clock ends nothing early. A slow one then ends a rule 2.1% late. The 10 s cover the age of the mark, and the lease of an agent that dies just before the deadline.

A grant carries only a time that most voters' clocks have reached. If a later grant shows that a host has ended a rule too early all the same, it loads its filter again.

Hosts never lift a block. That would be a grant with no barrier behind it.

## Wrong clocks

To end a rule early only denies, so rules go by the agreed time. To lift a block early allows, so its life must also have passed on the leader's steady clock, as a token's must.

At first a leader that started after a block's end kept it for one more life, since it had counted nothing. A restart of a minute could add a week.

| how a new process could know | why not, or why |
| --- | --- |
| Trust the time of day at a start | A boot is just when a lone controller's clock is most often wrong. |
| Count from the date of the last logged command | An idle cluster logs nothing, and a wrong clock dates commands too. |
| Ask the hosts, which count on from the last grant | Their marks follow the controllers' clocks within a second, right or wrong. |
| Save what the steady clock has counted | Chosen. `data/clock.json` is written each minute and at a stop, and its size does not depend on the number of blocks. |

The steady clock runs on between two processes of one boot, so a restart costs nothing. It also shows a step of the time of day in between, which could lift a block early before.
Time with the power off is proved by [the hosts' steady clocks](../bugs/log/block-outlasted-its-end.md). Without those, a block that ends in it is late by what it had left, which is at most that time and a minute.
A block that is still to end after a reboot goes by the time of day at that start, or every reboot would lengthen every block.

## Files and plans

A `ttl` in a file would bring the rule back at each apply, and an error for a past `until` would break every later apply of an old file. So files take only `until`, and a past one counts as not listed.

## What testing found

- The backstop read the filter's state without following it. If the filter had just been replaced, a lease could outlive its session. The simulation found that in one seed of 1,200.
- A rebooted host opened its filter with its first grant, and ended expired rules only at its next request. One seed of 2,000 passed packets in that gap, 25 s after a rule's end.
- The checker first took an extension to count from its floor. It counts on arrival, since a rule that both versions have is never shut. The same goes for another rule that takes a flow over before the expiry is logged, which three seeds of 2,000 did after an outage.
