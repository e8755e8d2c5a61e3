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
	long  = 9 * time.Second // outlasts a lease and its fence
	brief = time.Second
	away  = 2 * time.Second // guarantees.md: an agent may be gone this long
)

// scene is the machines as drawn for one fault.
type scene struct {
	*fault
	gap                             time.Duration // between two faults in a row: either side of the time that it takes to fence a host
	flood                           func() error
	controllers, minority, majority []*machine // the leader is the first of the minority
	hosts, victims, others          []*machine // one or two victims: more would make the leader wait 30 s
}

type faultKind struct {
	fault
	onHosts bool
	inflict func(scene) error // and undo
}

func wait(d time.Duration) error {
	time.Sleep(d)
	return nil
}

// hold leaves things as they are for d. Unless it is an outage, a fault's last hold has a majority.
func (s scene) hold(d time.Duration) error {
	s.Majority = now()
	return wait(d)
}

// down keeps the daemons dead for d, and meanwhile does the steps.
func (s scene) down(ms []*machine, d time.Duration, steps ...func(*machine) error) error {
	return errors.Join(each(ms, (*machine).kill), s.hold(d), each(ms, steps...), each(ms, (*machine).start))
}

func (s scene) frozen(ms []*machine, d time.Duration) error {
	return errors.Join(each(ms, (*machine).pause), s.hold(d), each(ms, (*machine).resume))
}

func (s scene) apart(a, b []*machine) error { return errors.Join(separate(a, b), s.hold(long), mend()) }

// powerCut takes out all controllers. Some come back with an old disk.
func powerCut(all, rolledBack []*machine) error {
	return errors.Join(each(all, (*machine).pause, (*machine).powerOff, (*machine).dropUnsynced), wait(long),
		each(rolledBack, (*machine).rollBack), each(all, (*machine).powerOn, (*machine).start))
}

func reboot(s scene) error {
	return errors.Join(each(s.victims, (*machine).powerOff, (*machine).rollBack), wait(brief), each(s.victims, (*machine).powerOn, (*machine).start))
}

// temptOldLeader lets a new leader commit with a voter's help. It then takes that voter's
// disk back, and moves it to the old leader's side, where it would complete a majority.
func temptOldLeader(s scene) error {
	voter, rest := s.majority[:1], s.majority[1:]
	return errors.Join(each(voter, (*machine).snapshot), separate(s.minority, s.majority), each(s.minority, (*machine).pause), wait(long/2),
		each(voter, (*machine).kill, (*machine).rollBack), mend(), separate(slices.Concat(s.minority, voter), rest),
		each(voter, (*machine).start), each(s.minority, (*machine).resume), wait(long), mend(), s.hold(0))
}

func onControllers(name string, outage bool, inflict func(scene) error) faultKind {
	return faultKind{fault{Kind: name, Controllers: true, Outage: outage}, false, inflict}
}

// twice cuts some controllers from the hosts alone, and soon after adds a second fault.
func twice(name string, outage bool, first func(scene) []*machine, second func(scene) error) faultKind {
	return faultKind{fault{Kind: name, Controllers: true, Outage: outage, Harmless: true}, false, func(s scene) error {
		return errors.Join(separate(first(s), s.hosts), wait(s.gap), second(s), mend())
	}}
}

func withLeader(s scene) []*machine { return s.minority }
func followers(s scene) []*machine  { return s.majority[:len(s.minority)] }

// moveTheCut takes each controller in turn from the hosts.
func moveTheCut(s scene) (err error) {
	for i := range 5 {
		next := s.controllers[(i+1)%len(s.controllers)]
		err = errors.Join(err, mend(), separate([]*machine{next}, s.hosts), s.hold(s.gap))
	}
	return err
}

func onHosts(name string, harmless bool, inflict func(scene) error) faultKind {
	return faultKind{fault{Kind: name, Harmless: harmless}, true, inflict}
}

var faultKinds = []faultKind{
	onControllers("leader-killed", false, func(s scene) error { return s.down(s.minority, long/2) }),
	onControllers("leader-paused", false, func(s scene) error { return s.frozen(s.minority, long) }),
	onControllers("leader-partitioned", false, func(s scene) error { return s.apart(s.minority, s.majority) }),
	onControllers("leader-isolated", false, func(s scene) error { return s.apart(s.minority, slices.Concat(s.majority, s.hosts)) }),
	onControllers("leader-cut-from-hosts", false, func(s scene) error { return s.apart(s.minority, s.hosts) }),
	onControllers("leader-wiped", false, func(s scene) error { return s.down(s.minority, brief, (*machine).wipe) }),
	onControllers("leader-rolled-back", false, func(s scene) error { return s.down(s.minority, brief, (*machine).rollBack) }),
	onControllers("old-leader-tempted", false, temptOldLeader),
	onControllers("power-cut", true, func(s scene) error { return powerCut(s.controllers, nil) }),
	onControllers("power-cut-rolled-back", true, func(s scene) error { return powerCut(s.controllers, s.minority) }),
	onControllers("controllers-cut-off", true, func(s scene) error { return s.apart(s.controllers, s.hosts) }),

	twice("cut-then-leader-killed", false, followers, func(s scene) error { return s.down(s.minority, long) }),
	twice("cut-then-follower-paused", false, withLeader, func(s scene) error { return s.frozen(followers(s), long) }),
	twice("cut-then-moved", false, withLeader, moveTheCut),
	twice("cut-then-outage", true, withLeader, func(s scene) error { return s.apart(s.controllers, s.hosts) }),

	{fault{Kind: "runaway-tenant", Harmless: true, Overload: true}, false, func(s scene) error { return s.flood() }},

	onHosts("agent-restarted", true, func(s scene) error { return s.down(s.victims, away) }),
	onHosts("agent-hiccup", true, func(s scene) error { return s.frozen(s.victims, away) }),
	onHosts("agent-wiped", false, func(s scene) error { return s.down(s.victims, long, (*machine).wipe) }),
	onHosts("agent-paused", false, func(s scene) error { return s.frozen(s.victims, long) }),
	{fault{Kind: "agent-stuttering", Fitful: true}, true, func(s scene) (err error) {
		for range 5 {
			err = errors.Join(err, s.frozen(s.victims, 2*brief), wait(brief/100))
		}
		return err
	}},
	onHosts("host-partitioned", false, func(s scene) error { return s.apart(s.victims, s.controllers) }),
	onHosts("host-isolated", false, func(s scene) error { return s.apart(s.victims, slices.Concat(s.controllers, s.others)) }),
	onHosts("host-deaf", false, func(s scene) error { return errors.Join(cut(s.controllers, s.victims), wait(long), mend()) }),
	onHosts("host-rebooted", false, reboot),
	onHosts("ruleset-flushed", false, func(s scene) error {
		flush := func(m *machine) error { return m.run("nft", "flush", "ruleset") }
		return errors.Join(each(s.victims, (*machine).pause, flush), wait(brief), each(s.victims, (*machine).resume))
	}),
	{fault{Kind: "host-partitioned-in-failover", Controllers: true}, true, func(s scene) error {
		return errors.Join(separate(s.victims, s.controllers), wait(long/3), s.down(s.minority, long), mend())
	}},
	{fault{Kind: "host-fenced-before-outage", Controllers: true, Outage: true}, true, func(s scene) error {
		return errors.Join(separate(s.victims, s.controllers), wait(long/3), powerCut(s.controllers, nil), mend())
	}},
	{fault{Kind: "agent-restarted-in-outage", Controllers: true, Outage: true, Harmless: true}, true, func(s scene) error {
		return errors.Join(separate(s.controllers, s.hosts), wait(long/3), s.down(s.victims, away), wait(long), mend())
	}},
}

// inflictFaults deals from a shuffled deck of the matching faults until the time is up.
// Each begins on a healthy cluster.
func (a *audit) inflictFaults(ctx context.Context, rng *rand.Rand, only *regexp.Regexp, until instant) error {
	deck := slices.DeleteFunc(slices.Clone(faultKinds), func(k faultKind) bool { return !only.MatchString(k.Kind) })
	if len(deck) == 0 {
		return fmt.Errorf("no fault matches %q", only)
	}
	if err := each(slices.Concat(a.controllers, a.hosts), (*machine).snapshot); err != nil {
		return err
	}
	for n := 0; sleep(ctx, brief+time.Duration(rng.Int64N(int64(brief)))) && now() < until; n++ {
		if n%len(deck) == 0 {
			rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		if err := a.inflict(ctx, rng, deck[n%len(deck)]); err != nil {
			return err
		}
	}
	return nil
}

func (a *audit) inflict(ctx context.Context, rng *rand.Rand, kind faultKind) error {
	controllers, err := a.leaderFirst(ctx)
	if err != nil {
		return err
	}
	hosts, few, victims := slices.Clone(a.hosts), len(controllers)/2, 1+rng.IntN(2)
	rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	f := kind.fault
	if kind.onHosts {
		for _, m := range hosts[:victims] {
			f.Hosts = append(f.Hosts, m.name)
		}
	}
	a.note(func(r *record) { r.Faults = append(r.Faults, &f) })
	f.Start = now()
	log.Printf("%6.1f s  %s %v, leader %s", f.Start.Seconds(), f.Kind, f.Hosts, controllers[0].name)
	gap := brief/2 + time.Duration(rng.Int64N(int64(2*brief)))
	err = kind.inflict(scene{&f, gap, func() error { return a.unleash(ctx) }, controllers, controllers[:few], controllers[few:], hosts, hosts[:victims], hosts[victims:]})
	if f.End = now(); f.Outage {
		f.Majority = f.End
	}
	if err = errors.Join(err, a.awaitHealth(ctx)); err != nil {
		return fmt.Errorf("%s: %w", f.Kind, err)
	}
	f.Recovered = now()
	sleep(ctx, f.End+healing-now())
	return nil
}
