package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"
)

const (
	long  = 8 * time.Second  // outlasts a lease and its fence
	ages  = 40 * time.Second // outlasts the wait for many hosts, and the changes that a controller keeps
	brief = time.Second
	away  = 1900 * time.Millisecond // an agent may be gone for 2 s, and stopping and starting it takes the rest
)

// scene is the machines as drawn for one fault.
type scene struct {
	*fault
	*barrier
	flood, healthy, grantBriefly    func() error
	controllers, minority, majority []*machine // the leader is the first of the minority
	hosts, victims                  []*machine
}

type faultKind struct {
	fault
	inflict func(scene) error // and undo
	// beside, if set, is the fault of hosts that a fault of controllers always meets.
	beside string
}

func wait(d time.Duration) error {
	time.Sleep(d)
	return nil
}

// hold leaves things as they are for d. Unless it is an outage, a fault's last hold has a majority.
func (s scene) hold(d time.Duration) error {
	s.Majority = now()
	if s.Begun == 0 {
		s.Begun = s.Majority
	}
	return wait(d)
}

// down keeps the daemons dead for d, and meanwhile does the steps.
func (s scene) down(ms []*machine, d time.Duration, steps ...func(*machine) error) error {
	return errors.Join(each(ms, (*machine).kill), s.hold(d), each(ms, steps...), each(ms, (*machine).start))
}

func (s scene) frozen(ms []*machine, d time.Duration) error {
	return errors.Join(each(ms, (*machine).pause), s.hold(d), each(ms, (*machine).resume))
}

// apart stops the control messages between two sets of machines, and oneWay those from the first to the second.
func (s scene) apart(a, b []*machine) error  { return errors.Join(s.cut(b, a), s.oneWay(a, b)) }
func (s scene) oneWay(a, b []*machine) error { return errors.Join(s.cut(a, b), s.hold(long), s.mend()) }

func (s scene) followers() []*machine { return s.majority[:len(s.minority)] }
func (s scene) everyone() []*machine  { return slices.Concat(s.controllers, s.hosts) }

// powerCut takes out all controllers. Some come back with an old disk.
func (s scene) powerCut(rolledBack []*machine) error {
	return s.unplugged(s.controllers, long, rolledBack...)
}

// unplugged leaves machines without power for d.
func (s scene) unplugged(ms []*machine, d time.Duration, rolledBack ...*machine) error {
	return errors.Join(each(ms, (*machine).pause, (*machine).powerOff, (*machine).dropUnsynced), s.hold(d),
		each(rolledBack, (*machine).rollBack), each(ms, (*machine).powerOn, (*machine).start))
}

// shutDown follows guests.md for a host without systemd.
func shutDown(s scene) error {
	return errors.Join(each(s.victims, (*machine).stopGuests, (*machine).stop, (*machine).powerOff), s.hold(long), each(s.victims, (*machine).powerOn, (*machine).start))
}

// restartInTurn stops and starts each controller, the leader first, as operations.md does.
func restartInTurn(s scene) (err error) {
	for _, m := range s.controllers {
		err = errors.Join(err, m.stop(), m.start(), s.hold(electing), s.healthy())
	}
	return err
}

// temptOldLeader lets a new leader commit with a voter's help. It then takes that voter's
// disk back, and moves it to the old leader's side, where it would complete a majority.
func temptOldLeader(s scene) error {
	voter, rest := s.majority[:1], s.majority[1:]
	separate := func(a, b []*machine) error { return errors.Join(s.cut(a, b), s.cut(b, a)) }
	return errors.Join(each(voter, (*machine).snapshot), separate(s.minority, s.majority), each(s.minority, (*machine).pause), s.hold(long/2),
		each(voter, (*machine).kill, (*machine).rollBack), s.mend(), separate(slices.Concat(s.minority, voter), rest),
		each(voter, (*machine).start), each(s.minority, (*machine).resume), wait(long/2), s.mend(), s.hold(0))
}

// crawl lets the daemons run for a tenth of the time, until d is over.
func crawl(ms []*machine, d time.Duration) (err error) {
	for until := now() + d; now() < until; {
		err = errors.Join(err, each(ms, (*machine).pause), wait(slack), each(ms, (*machine).resume), wait(slack/10))
	}
	return err
}

// moveTheCut takes each follower in turn from the hosts.
func moveTheCut(s scene) (err error) {
	for i := range 5 {
		next := s.controllers[1+i%(len(s.controllers)-1):][:1]
		err = errors.Join(err, s.cut(next, s.hosts), s.cut(s.hosts, next), s.hold(long/5), s.mend())
	}
	return err
}

// floodThroughFailover kills the leader in the middle of a flood.
func floodThroughFailover(s scene) error {
	flooded := make(chan error)
	go func() { flooded <- s.flood() }()
	return errors.Join(wait(long/2), s.down(s.minority, long/2), <-flooded)
}

func ofLeader(name string, inflict func(scene) error) faultKind {
	return faultKind{fault{Kind: name, Controllers: true, Leader: true}, inflict, ""}
}

func ofFollowers(name, beside string, inflict func(scene) error) faultKind {
	return faultKind{fault{Kind: name, Controllers: true}, inflict, beside}
}

func outage(name, beside string, inflict func(scene) error) faultKind {
	return faultKind{fault{Kind: name, Controllers: true, Leader: true, Outage: true}, inflict, beside}
}

// Each round of a run overlaps one of controllerFaults with one of hostFaults. Those named "none" leave the other alone.
var controllerFaults = []faultKind{
	{fault{Kind: "none"}, nil, "agent-paused"},
	{fault{Kind: "none"}, nil, ""},
	{fault{Kind: "none"}, nil, "host-shut-down"},
	{fault{Kind: "runaway-tenant", Overload: true}, func(s scene) error { return s.flood() }, "none"},
	{fault{Kind: "runaway-and-failover", Overload: true, Controllers: true, Leader: true}, floodThroughFailover, "agent-restarted"},
	ofFollowers("follower-killed", "", func(s scene) error { return s.down(s.followers(), long) }),
	ofFollowers("follower-paused", "host-cut", func(s scene) error { return s.frozen(s.followers(), long) }),
	ofFollowers("follower-partitioned", "", func(s scene) error {
		return s.apart(s.followers(), slices.Concat(s.minority, s.majority[len(s.minority):]))
	}),
	ofFollowers("follower-deaf", "", func(s scene) error { return s.oneWay(s.everyone(), s.followers()) }),
	ofFollowers("followers-cut-in-turn", "", moveTheCut),
	ofFollowers("follower-slow", "", func(s scene) error { return errors.Join(s.hold(0), crawl(s.followers(), long)) }),
	ofLeader("leader-slow", func(s scene) error {
		return errors.Join(crawl(s.minority, electing), s.hold(0), crawl(s.minority, long-electing))
	}),
	ofLeader("leader-paused", func(s scene) error { return s.frozen(s.minority, long) }),
	ofLeader("leader-partitioned", func(s scene) error { return s.apart(s.minority, s.majority) }),
	ofLeader("leader-mute", func(s scene) error { return s.oneWay(s.minority, s.everyone()) }),
	ofLeader("leader-cut-from-hosts", func(s scene) error { return s.apart(s.minority, s.hosts) }),
	ofLeader("leader-wiped", func(s scene) error { return s.down(s.minority, long/2, (*machine).wipe) }),
	ofLeader("leader-rolled-back", func(s scene) error { return s.down(s.minority, brief, (*machine).rollBack) }),
	{fault{Kind: "controllers-restarted", Controllers: true, Leader: true, Clean: true}, restartInTurn, "none"},
	outage("old-leader-tempted", "", temptOldLeader),
	outage("power-cut", "agent-restarted", func(s scene) error { return s.powerCut(nil) }),
	outage("power-cut-rolled-back", "", func(s scene) error { return s.powerCut(s.minority) }),
	outage("long-outage", "", func(s scene) error { return errors.Join(s.grantBriefly(), s.down(s.controllers, ages)) }),
	outage("controllers-cut-off", "agent-hiccup", func(s scene) error { return s.apart(s.controllers, s.hosts) }),
}

func ofHosts(f fault, inflict func(scene) error) faultKind { return faultKind{f, inflict, ""} }

var hostFaults = []faultKind{
	ofHosts(fault{Kind: "none"}, nil),
	ofHosts(fault{Kind: "agent-restarted", Harmless: true}, func(s scene) error { return s.down(s.victims, away) }),
	ofHosts(fault{Kind: "agent-hiccup", Harmless: true}, func(s scene) error { return s.frozen(s.victims, away) }),
	ofHosts(fault{Kind: "ruleset-flushed", Harmless: true, Flush: true}, func(s scene) error {
		return errors.Join(each(s.victims, func(m *machine) error { return m.run("nft", "flush", "ruleset") }), s.hold(brief))
	}),
	ofHosts(fault{Kind: "filter-removed", Forgets: true}, func(s scene) error {
		remove := func(m *machine) error { return m.execute("sh", "-c", "umount /run/palisade/*/maps") }
		return errors.Join(each(s.victims, remove), s.hold(brief))
	}),
	ofHosts(fault{Kind: "agent-wiped", Silent: true}, func(s scene) error { return s.down(s.victims, long, (*machine).wipe) }),
	ofHosts(fault{Kind: "agent-paused", Silent: true}, func(s scene) error { return s.frozen(s.victims, long) }),
	ofHosts(fault{Kind: "agent-stuttering"}, func(s scene) (err error) {
		for range 3 {
			err = errors.Join(err, s.frozen(s.victims, 3*brief), wait(brief/100))
		}
		return err
	}),
	ofHosts(fault{Kind: "host-partitioned"}, func(s scene) error { return s.apart(s.victims, s.controllers) }),
	ofHosts(fault{Kind: "host-cut", Silent: true}, func(s scene) error { return s.apart(s.victims, s.everyone()) }),
	ofHosts(fault{Kind: "three-agents-paused", Silent: true, Mass: true}, func(s scene) error { return s.frozen(s.victims, ages) }),
	ofHosts(fault{Kind: "host-deaf", Deaf: true}, func(s scene) error { return s.oneWay(s.everyone(), s.victims) }),
	ofHosts(fault{Kind: "host-mute", Silent: true}, func(s scene) error { return s.oneWay(s.victims, s.everyone()) }),
	ofHosts(fault{Kind: "host-rebooted", Silent: true, PowerOff: true}, func(s scene) error {
		return errors.Join(each(s.victims, (*machine).powerOff, (*machine).dropUnsynced, (*machine).rollBack), s.hold(brief), each(s.victims, (*machine).powerOn, (*machine).start))
	}),
	ofHosts(fault{Kind: "host-dead", Silent: true, PowerOff: true}, func(s scene) error { return s.unplugged(s.victims, long) }),
	ofHosts(fault{Kind: "host-shut-down", Silent: true, PowerOff: true, Clean: true}, shutDown),
}

// deal pairs the faults for one pass through the controllers' deck, so that each of the hosts' comes up too, and mixes in some whole rounds.
func deal(rng *rand.Rand, whole [][2]faultKind) (rounds [][2]faultKind) {
	var deck []faultKind
	for _, i := range rng.Perm(len(controllerFaults)) {
		c := controllerFaults[i]
		if len(deck) == 0 {
			deck = slices.DeleteFunc(slices.Clone(hostFaults), func(h faultKind) bool {
				return slices.ContainsFunc(controllerFaults, func(c faultKind) bool { return c.beside == h.Kind }) && rounds == nil
			})
			rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		if n := slices.IndexFunc(hostFaults, func(h faultKind) bool { return h.Kind == c.beside }); n >= 0 {
			rounds = append(rounds, [2]faultKind{c, hostFaults[n]})
		} else {
			rounds, deck = append(rounds, [2]faultKind{c, deck[0]}), deck[1:]
		}
	}
	for _, round := range whole {
		rounds = slices.Insert(rounds, rng.IntN(len(rounds)), round)
	}
	return rounds
}

// inflictFaults plays the rounds whose names match, until the time is up or, if that is zero, through one deal. Each begins on a healthy cluster.
func (a *audit) inflictFaults(ctx context.Context, rng *rand.Rand, only *regexp.Regexp, period time.Duration) error {
	until := now() + period
	for misses := 0; misses < 1000; misses++ {
		rounds := slices.DeleteFunc(deal(rng, slices.Concat(zoneFaults, a.guestFaults(ctx))), func(round [2]faultKind) bool {
			return !only.MatchString(round[0].Kind+"+"+round[1].Kind) || round[0].Overload && *guestImage != "" // A runaway's VMs are namespaces.
		})
		for _, round := range rounds {
			if period != 0 && now() > until {
				return nil
			}
			if err := a.playRound(ctx, rng, round); err != nil {
				return fmt.Errorf("%s+%s: %w", round[0].Kind, round[1].Kind, err)
			}
			misses = 0
		}
		if period == 0 && len(rounds) > 0 {
			return nil
		}
	}
	return fmt.Errorf("no pair of faults matches %q", only)
}

// playRound starts either fault first, and the other up to a little over the time to a fence later. One round in three is lossy too.
func (a *audit) playRound(ctx context.Context, rng *rand.Rand, round [2]faultKind) error {
	controllers, err := a.leaderFirst(ctx)
	if err != nil {
		return err
	}
	hosts, few, victims := slices.Clone(a.hosts), len(controllers)/2, 1+rng.IntN(2)
	rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	if round[1].Drains {
		victims = 1
	}
	if round[1].Mass { // A majority of the witnesses stays up.
		status, err := a.operator.Status(ctx)
		if err != nil {
			return err
		}
		victims = 3
		slices.SortStableFunc(hosts, func(a, b *machine) int {
			return slices.Index(status.Witnesses, a.name) - slices.Index(status.Witnesses, b.name)
		})
	}
	aimed := *guestImage != "" && !round[1].Mass && a.aimAtMove(ctx, rng, hosts)
	drawn := scene{controllers: controllers, minority: controllers[:few], majority: controllers[few:], hosts: hosts, victims: hosts[:victims],
		flood: func() error { return a.unleash(ctx) }, healthy: func() error { return a.awaitHealth(ctx) },
		grantBriefly: func() error { return a.openTimedPorts(ctx) }}
	if round[1].Zone {
		zone := controllers[rng.IntN(2)].zone
		round[0].Leader = zone == controllers[0].zone
		drawn.minority, drawn.majority = split(controllers, zone)
		drawn.victims, _ = split(hosts, zone)
	}
	for _, m := range drawn.victims {
		round[1].Hosts = append(round[1].Hosts, m.name)
	}
	var delays [2]time.Duration
	if second, most := rng.IntN(2), 4500*time.Millisecond; round[0].inflict != nil && round[1].inflict != nil && !round[1].Zone {
		if second == 0 && round[1].Harmless {
			most = away
		}
		delays[second] = time.Duration(rng.Int64N(int64(most)))
	}
	if aimed && !round[1].Zone {
		delays[1] = time.Duration(rng.Int64N(int64(brief)))
	}
	lossy, perMille := newBarrier(), pick(rng, []int{0, 0, 0, 0, 1, 10})
	log.Printf("%6.1f s  %s at +%.1f s; %s of %v at +%.1f s; %.1f%% loss; leader %s", now().Seconds(),
		round[0].Kind, delays[0].Seconds(), round[1].Kind, round[1].Hosts, delays[1].Seconds(), float64(perMille)/10, controllers[0].name)
	if err := lossy.lose(hosts, perMille); err != nil {
		return err
	}
	if from := now(); perMille > 0 {
		defer a.note(func(r *record) { r.Lossy = append(r.Lossy, span{from, now()}) })
	}
	errs := make(chan error, len(round))
	for i := range round {
		go func() {
			f := &round[i].fault
			time.Sleep(delays[i])
			if round[i].inflict == nil {
				errs <- nil
				return
			}
			f.Start = now()
			s := drawn
			s.fault, s.barrier = f, newBarrier()
			err := round[i].inflict(s)
			f.End = now()
			if f.Outage {
				f.Majority = f.End
			}
			errs <- err
		}()
	}
	err = errors.Join(<-errs, <-errs, a.awaitHealth(ctx))
	for _, kind := range round {
		if err == nil {
			kind.Recovered = now()
		}
		if kind.inflict != nil {
			a.note(func(r *record) { r.Faults = append(r.Faults, &kind.fault) })
		}
	}
	sleep(ctx, max(round[0].End, round[1].End)+healing+brief/2-now())
	return errors.Join(err, lossy.mend())
}
