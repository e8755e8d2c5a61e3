# One cluster clock

This supersedes what [the page on expiry](expiry.md) says of wrong clocks.

## The problem

Release 0.5.0 dated everything by the median of the voters' wall clocks, and then defended each kind of life against that median in its own way.
Blocks and tokens were timed a second time, by each controller's own list of the settings that it had seen. Rests were moved at every command. Rules were spared if only half of the clocks had leapt. Undated keys counted ticks.
Over twenty pages in `journal/bugs/api` are repairs of those defences, and eight bugs were still open. Each came from guessing, afterwards, which setting of which clock had dated a version.

## The design

A command already carried the leader's steady clock. The log now also has a *mark* for each controller's boot: the cluster's time at which that steady clock read zero.
The state machine adds the two. So an ordinary change costs no command, no byte and no round trip more, and the applier looks through one mark for each controller.
The leader asks the others for their readings five times a second, and logs `SetClock` only when a mark is 100 ms off, or every ten minutes. That tick also ages undated keys.

| who works out the time | verdict |
| --- | --- |
| The leader stamps its own estimate, and keeps an anchor in a file | A new leader may stamp before it has applied the log's tail, and so with a stale anchor. It needs a file, and a rule for following the leader. |
| The state machine adds up the differences between one leader's stamps | The time between two leaders is lost, as it was for rests. |
| The state machine adds a logged mark | Chosen. A restart needs nothing but the log, and every replica knows whether a command had a time. |

Readings are round trips. With one-way readings, a leader that had been paused would read ten seconds of old messages, and conclude that most clocks had stepped back.

**The rate is trimmed.** Without that, a steady clock that is 1% fast would lift a block 1% early though every wall clock is right, and the date would be set every 100 s.
The trim is 100 ms in 10 s at most, so wall clocks that creep cannot change a life by over 1%.

## A time that no steady clock has counted

Each request for a lease carries the cluster's time as the host has counted it on, and the host's time of day. A rebooted leader takes the median of the hosts that have run on.
If none has, it needs most of the voters and witnesses to agree on how far their wall clocks have *moved*, for which the log keeps each one's distance from the cluster's clock.
A vote on the date itself would have shut out a witness whose clock is always two years off, which the manual allows.

Until then the clock is stopped. We considered three ways to log commands meanwhile.

| option | verdict |
| --- | --- |
| Hold every write | Revocations must not wait. |
| Date them at the last known time | A change on the morning after a power cut would be dated the night before. |
| Date them by the leader's guess, but refuse whatever has an end | Chosen. The guess is nearly always right, and only records keep it. Rests that it has dated begin again. |

Release 0.5.0 granted no lease while it knew no time. That would now darken a cluster until an operator came. So a grant says that there is no time, and a host that has none of its own ends every timed rule.
It loads them again by the path that already repaired rules which were ended early.

## A restore

A restore leaves one voter, clears the panel, and suspends the hosts, which then get no key for the link. So at first only one machine can be heard.
A host also drops its count of the time as it takes the new epoch, so after the review it is the witnesses' wall clocks that vote.

| option | verdict |
| --- | --- |
| Go by that machine's wall clock, and have `restore` print it | Built first, and rejected. A machine that was two days fast lifted a block of an hour for good, and a slow one revived tokens. It needed a wider assumption. |
| Keep every block for its whole life again, as 0.5.0 did | It does nothing for tokens and rules. |
| Hear the clocks of suspended hosts | They may have been revoked, and it needs a second way for clocks to travel. |
| Stop the clock until two clocks agree, or the operator gives the date | Chosen. It is the state that a power cut can leave, so it adds no new kind of refusal. |

The cost is that join tokens and blocks with a `ttl` are refused meanwhile, and that usage has a gap. One command ends that.
The usual restore is on an old controller's machine. If that has not rebooted, the backup has a mark for its steady clock, and the clock goes on at once.
That steady clock needs a second too, since a virtual machine that was paused keeps the name of its boot.

A right time was not enough. The lone voter was then "most voters", and set the date: forward, which deleted rules that had an `until`, or back, which prolonged them.
So until its wall clock has once agreed with the date, it needs most witnesses to set it.

## The date

The first plan had one offset, applied to all times. It is exact if steady clocks are, but two common events then move months of history and closed bills: a virtual machine that is paused, and a boot whose clock is wrong until NTP mends it.
Offsets that hold only from when they are logged have the opposite fault: a cluster that is founded in 1970 keeps its first hour there.
So the calendar is a list of settings. One is dropped if the clocks return to an earlier one, and is overruled by the next if it stood for under a day. Neither reaches back across a power cut.

An end that was given as a date keeps that date, since it may have been given while the date was wrong, and since Terraform must read back what it wrote.
The first plan lifted a block at once if the date leapt past it. A lone clock that was wrong for a second would then have lifted blocks for good, which 0.5.0 did not do.
A wrong leap and the mending of a slow clock look the same, unless the calendar has seen the right setting before. In that doubt the block stays for the time that it had left, or until the leap has stood for a day.

Hosts know when rules end, so the command that sets the date also moves those ends. That took 0.2 s for 20,000 rules of 2,000 tenants, on a busy machine.
Moving blocks too took 1.3 s for 200,000, and there may be millions. So a block stores the date itself, in an index of its own, and nothing moves.

## The assumption

*Most clocks are not wrong in the same way for good, or across a power cut of every machine.*

Take a cluster that is off for two days, and one that is off for an hour. Let most clocks of the first come back 47 hours slow. Every file and every clock then reads the same in both, and no steady clock has run.
A token of one day must be refused in the first and work in the second, so no rule is right for both. The same holds for a date that most clocks have always had wrong.
With one controller and no host, its clock is most clocks. Only a clock that has gone back behind the log can be shown to be wrong, and that one gets no vote.

## What testing found

`TestLivesAndDatesFollowTrueTime` runs the real state machine and keeper under seeded steps, reboots and power cuts of one to five voters and up to seven hosts. It compares every life, date and length of time with the truth.

- A block that was added in the very millisecond of a leap counted as added after it, and was lifted at once.
- A block that is added again owes its life until the leader has seen it committed. A power cut within those 200 ms makes it serve that life afterwards. This was so before, and errs towards denying.

**The VM that was billed 3 s too many** was real. The meter dated a change by the look that found it, so a stall between a deletion and the next look was billed.
`TestAStallOfTheControllersChangesNoBill` reproduces that. The applier now hands the meter the last state of each second, and the log's time dates the change.
