package check

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

const sec = 1000

var promised = record.Timing{
	Lease: 5 * time.Second, Wait: 5250 * time.Millisecond, MassWait: 35250 * time.Millisecond, Hosts: 100,
	Election: 3 * time.Second, Slack: 250 * time.Millisecond, Queue: 3 * time.Second,
}

// timed runs stories with their times judged.
func timed(t *testing.T, stories []story) {
	t.Helper()
	for i, c := range stories {
		stories[i].play = func(s *script) {
			s.Timing = promised
			c.play(s)
		}
	}
	run(t, stories)
}

// limit makes two stories: one that ends at the last millisecond allowed, and one that ends just after.
func limit(name string, broken Promise, last int, play func(s *script, at int)) []story {
	return []story{
		{name + ", in time", "", "", func(s *script) { play(s, last) }},
		{name + ", late", broken, "", func(s *script) { play(s, last+1) }},
	}
}

func TestBoundedWait(t *testing.T) {
	const t0, wait, slack = 100 * sec, 5250, 250
	const end = 1000 * sec
	revocation := func(s *script, at int) { s.change(t0, at, revoke(80)) }
	under := func(kind record.FaultKind, host record.Host, from int, change func(*script, int)) func(*script, int) {
		return func(s *script, at int) { s.fault(kind, host, from, end); change(s, at) }
	}
	six := []record.Host{2, 5, 6, 7, 8, 9}
	several := func(kind record.FaultKind, change func(*script, int), hosts ...record.Host) func(*script, int) {
		return func(s *script, at int) { s.fault(kind, hosts[0], t0, end).Hosts = hosts; change(s, at) }
	}
	grantBehind := func(s *script, at int) { s.change(t0, t0+wait, revoke(80)); s.change(t0, at, allow(81)) }
	follower := func(s *script, at int) {
		s.Faults = append(s.Faults, record.Fault{Kind: "pause", Control: true, From: ms(t0 - sec), To: ms(end)})
		revocation(s, at)
	}
	outage := func(from, to int) func(*script, int) {
		return func(s *script, at int) { s.Outages = []record.Outage{{From: ms(from), To: ms(to)}}; revocation(s, at) }
	}
	rebootedBefore := func(s *script, at int) {
		s.fault("reboot", 4, at, at)
		s.Outages = []record.Outage{{From: ms(t0 - 6*sec), To: ms(t0 - 6*sec)}}
	}
	creation := func(s *script, at int) { s.change(t0, at, create(fresh, fresh)) }
	for _, c := range []struct {
		name string
		last int
		play func(*script, int)
	}{
		{"no fault", 0, revocation},
		{"a grant in an overload", 3 * sec, func(s *script, at int) { s.overloaded(t0, 2, allow(90)); s.change(t0, at, allow(81)) }},
		{"a grant long after one", 0, func(s *script, at int) { s.overloaded(t0-4*sec, 2, allow(90)); s.change(t0, at, allow(81)) }},
		{"a revocation in an overload", 0, func(s *script, at int) { s.overloaded(t0, 2, allow(90)); revocation(s, at) }},
		{"a revocation that is refused", 0, func(s *script, at int) { revocation(s, at); s.Changes[2].Outcome = record.Refused }},
		{"a dead host", wait, under("kill", 2, t0, revocation)},
		{"a dead host far away", wait, func(s *script, at int) {
			s.Timing.RoundTrip = 100 * time.Millisecond
			under("kill", 2, t0, revocation)(s, at)
		}},
		{"a cut host", wait, under(record.Cut, 2, t0, revocation)},
		{"a slow host", wait, under("slow", 2, sec, revocation)},
		{"a host that died a while ago", wait - 2*sec, under("kill", 2, t0-2*sec, revocation)},
		{"a host that died long before", 0, under("kill", 2, sec, revocation)},
		{"a host that died after it had answered", 0, under("kill", 2, t0+slack+1, revocation)},
		{"another tenant's host", 0, under("kill", 3, t0, revocation)},
		{"a host that the tenant once had", 0, under("slow", 2, t0, func(s *script, at int) { s.change(1, 2, deleteB); revocation(s, at) })},
		{"a host that the tenant will have", 0, under("slow", 4, t0, func(s *script, at int) { revocation(s, at); s.change(2*t0, 2*t0+1, create(fresh, fresh)) })},
		{"a host that has just come back", wait, func(s *script, at int) { s.fault("reboot", 2, sec, t0-sec); revocation(s, at) }},
		{"one whose old lease is not yet over", wait, func(s *script, at int) { s.fault("flush", 2, t0-wait, t0-wait); revocation(s, at) }},
		{"one that comes back and dies again", wait, under("kill", 2, t0+2*sec, func(s *script, at int) { s.fault("kill", 2, t0-2*sec, t0+sec); revocation(s, at) })},
		{"a grant behind a dead host's barrier", wait, under("kill", 2, t0, grantBehind)},
		{"behind two hosts that die in turn", 3*sec + wait, under("kill", 2, t0, under("kill", 1, t0+3*sec, grantBehind))},
		{"behind a slow host", 2 * wait, under("slow", 2, t0, grantBehind)},
		{"a grant behind no revocation", wait, under("slow", 2, t0, func(s *script, at int) { s.change(t0, at, allow(81)) })},
		{"a vouch", 3*sec + wait, under(record.Partition, 2, t0, func(s *script, at int) {
			s.Vouches = []record.Vouch{{Host: 2, At: ms(t0 + 3*sec)}, {Host: 1, At: ms(t0 + 4*sec)}, {Host: 2, At: ms(t0 + 6*sec)}}
			revocation(s, at)
		})},
		{"five slow hosts in a hundred", wait, several("slow", revocation, 2, 5, 6, 7, 8)},
		{"six", 30*sec + wait, several("slow", revocation, six...)},
		{"six dead ones", wait, several("kill", revocation, six...)},
		{"six mute ones", wait, several(record.Mute, grantBehind, six...)},
		{"six deaf ones", wait + 250, several(record.Deaf, revocation, six...)},
		{"a grant behind those", 2250 + wait, several(record.Deaf, grantBehind, six...)},
		{"six dead ones and the leader", 3*sec + wait, several("reboot", outage(t0, t0), six...)},
		{"a slow host beside six dead ones", wait, under("slow", 2, t0, several("kill", revocation, 5, 6, 7, 8, 9, 10))},
		{"a dead host beside six slow ones", wait, under("kill", 2, t0, several("slow", revocation, 5, 6, 7, 8, 9, 10))},
		{"a host that shuts down", 0, under(record.ShutDown, 2, t0, revocation)},
		{"one that shuts down while it is cut off", wait, under(record.ShutDown, 2, t0, under(record.Cut, 2, t0-sec, revocation))},
		{"a follower's fault", 0, follower},
		{"that and a dead host", wait, under("kill", 2, t0, follower)},
		{"a try at that follower", 2 * sec, func(s *script, at int) { follower(s, at); s.Changes[2].Detour = 2 * time.Second }},
		{"a client that stays there", 2 * wait, func(s *script, at int) { follower(s, at); s.Changes[2].Detour = time.Hour }},
		{"a new leader", sec + 3*sec + wait, under("kill", 2, t0, outage(t0+sec, t0+sec))},
		{"a host that dies while a grant waits for a new leader", 2*sec + wait, under("kill", 2, t0+2*sec, func(s *script, at int) {
			s.Outages = []record.Outage{{From: ms(t0 - 2*sec), To: ms(t0 - 2*sec)}}
			s.change(t0, t0+3*sec, revoke(80))
			s.change(t0, at, allow(81))
		})},
		{"a host that dies while a grant waits for a long outage's backlog", 2*sec + wait, under("kill", 2, t0+2*sec, func(s *script, at int) {
			s.Outages = []record.Outage{{From: ms(t0 - 15*sec), To: ms(t0 - 5*sec)}}
			s.change(t0, t0+3*sec, revoke(80))
			s.change(t0, at, allow(81))
		})},
		{"a new leader, and no faulty host", 3*sec + 2*sec, outage(t0, t0)},
		{"a new leader long before", wait, under("kill", 2, t0, outage(sec, sec))},
		{"a host that rebooted just before an election", 2*sec + 250, func(s *script, at int) {
			s.fault("reboot", 2, t0-6*sec, t0-6*sec)
			outage(t0-6*sec, t0-6*sec)(s, at)
		}},
		{"a first VM on such a host", 2*sec + 250, func(s *script, at int) { rebootedBefore(s, t0-6*sec); creation(s, at) }},
		{"a first VM on a host whose old lease was over by the election", 0, func(s *script, at int) { rebootedBefore(s, t0-20*sec); creation(s, at) }},
		{"a change before the tenant comes to such a host", 0, func(s *script, at int) {
			rebootedBefore(s, t0-6*sec)
			revocation(s, at)
			s.change(t0+sec, t0+sec+1, create(fresh, fresh))
		}},
		{"an agent that paused for a second just before an election", 0, func(s *script, at int) {
			s.fault("pause", 2, t0-7*sec, t0-6*sec)
			s.Unhealthy = nil
			outage(t0-6*sec, t0-6*sec)(s, at)
		}},
		{"no quorum for a minute", 60*sec + 3*sec + wait, outage(t0, t0+60*sec)},
		{"a VM create", 0, creation},
		{"a VM create on a dead host", wait, under("kill", 4, t0, creation)},
		{"a VM create on a partitioned host", 2 * wait, under(record.Partition, 4, t0, creation)},
		{"a VM create beside its tenant's partitioned host", wait, under(record.Partition, 2, t0, creation)},
		{"a VM create beside another tenant's dead host", 0, under("kill", 3, t0, creation)},
		{"a change that was never answered", 0, func(s *script, at int) { revocation(s, at); s.Changes[2].Outcome = record.Unknown }},
		{"a machine that cannot keep time", sec, under("kill", 3, t0, func(s *script, at int) {
			s.Strained = []record.Span{{From: ms(t0 - sec), To: ms(t0 + sec)}}
			revocation(s, at)
		})},
	} {
		timed(t, limit(c.name, BoundedWait, t0+c.last+slack, c.play))
	}
}

func TestRevocationsNeverQueue(t *testing.T) {
	// Host 4 holds the barrier, while a and b are well.
	held := func(more func(*script)) func(*script, int) {
		return func(s *script, at int) {
			s.change(1, 2, create(fresh, fresh))
			s.fault("kill", 4, sec, 60*sec)
			s.change(sec, 6*sec, revoke(80))
			s.packet(at, at, 80, pass)
			more(s)
		}
	}
	timed(t, limit("behind a barrier", NeverQueue, sec+249, held(func(*script) {})))
	timed(t, limit("with a follower dead", NeverQueue, sec+249, held(func(s *script) {
		s.Faults = append(s.Faults, record.Fault{Kind: "kill", Control: true, To: ms(60 * sec)})
	})))
	timed(t, limit("with no witnesses", NeverQueue, sec+249, held(func(s *script) { s.Outages = []record.Outage{{To: ms(60 * sec), Witnesses: true}} })))
	timed(t, limit("after an election", NeverQueue, 6*sec+249, func(s *script, at int) {
		held(func(s *script) {
			s.Outages, s.Changes[3].Confirmed = []record.Outage{{From: ms(sec), To: ms(sec)}}, ms(9*sec)
		})(s, at)
	}))
	timed(t, limit("after a try at a faulty controller", NeverQueue, 2*sec+249, held(func(s *script) { s.Changes[3].Detour = time.Second })))
	timed(t, []story{
		{"at a faulty host", "", "", func(s *script) { held(func(s *script) { s.fault("pause", 2, sec, 4*sec) })(s, 3*sec) }},
		{"with no leader", "", "", func(s *script) {
			held(func(s *script) { s.Outages = []record.Outage{{From: ms(sec), To: ms(sec)}} })(s, 3*sec)
		}},
	})
}

func TestARunThatProvesLittleIsInconclusive(t *testing.T) {
	for want, doctor := range map[string]func(*script){
		"":                     func(*script) {},
		"0 reads were checked": func(s *script) { s.Reads = nil },
		"and 1 skipped": func(s *script) {
			s.change(9, 0, record.Edit{Op: record.MoveVM, VM: x, Host: 9}).Outcome = record.Unknown
			s.Changes[2].Tenant, s.Reads[0] = 2, record.Read{Tenant: 2, VM: x}
		},
		"final state":  func(s *script) { s.Final = nil },
		"two replicas": func(s *script) { s.Digests = s.Digests[:1] },
		"keep time":    func(s *script) { s.fault(record.Stall, 3, 5, 6) },
		"tmpfs":        func(s *script) { s.InMemory = []string{"controller-1"} },
	} {
		s := newScript()
		s.packet(1, 2, 80, pass)
		s.packet(1, 2, 81, drop)
		s.read(3, 4, allow(80))
		s.Final = []record.Final{{Tenant: 1, Facts: s.Changes[0].Edits}}
		s.Digests = []record.Digest{{Replica: "1", Version: 5, Sum: "x"}, {Replica: "2", Version: 5, Sum: "x"}}
		doctor(s)
		if result := Run(&s.Record); !result.Held() || !strings.Contains(result.Inconclusive(), want) || (want == "") != (result.Inconclusive() == "") {
			t.Errorf("want %q, got %q and %v", want, result.Inconclusive(), result.Violations)
		}
	}
}

func TestRunsAreHeldToThePromise(t *testing.T) {
	if got := record.Promised(100); got != promised {
		t.Errorf("got %+v, want %+v", got, promised)
	}
}
