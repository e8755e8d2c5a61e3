package clock

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const day = 24 * time.Hour

var noon = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)

// world has the real state machine and keeper. It plays the log, the machines' clocks, and the hosts' counting from their last grants.
type world struct {
	*state.Live
	*rand.Rand
	t *testing.T
	// now is the true time.
	now           time.Time
	voters, hosts []*machine
	leader        *machine
	turns         apply.ExpiryTurns
	// trip is the longest that the leader waits for an answer.
	trip     time.Duration
	operator model.TokenID
	tenant   id.Tenant
	// each runs after every round.
	each func()
}

type machine struct {
	w      *world
	name   model.Machine
	keeper *Keeper
	down   bool
	// Its steady clock has run at rate since booted, and its wall clock is off the true time.
	boot   model.SteadyClock
	booted time.Time
	rate   float64
	off    time.Duration
	// A host was told a time when its steady clock read toldAt.
	told   model.Time
	toldAt time.Time
}

func (m *machine) steady() time.Time {
	return time.Unix(0, int64(float64(m.w.now.Sub(m.booted))*m.rate))
}

func (m *machine) wall() time.Time { return m.w.now.Add(m.off) }

func (m *machine) reading() model.SteadyReading {
	return model.SteadyReading{Clock: m.named(m.name.Controller), MS: m.steady().UnixMilli()}
}

func (m *machine) named(controller uint64) model.SteadyClock {
	return m.boot + model.SteadyClock(controller)
}

func (m *machine) present() model.Present { return m.w.Clock().Present(m.reading(), m.wall) }

func (m *machine) reboot() {
	m.boot, m.booted, m.told = model.SteadyClock(m.w.Uint64()|2), m.w.now.Add(-20*time.Second), 0
	m.restart()
}

func (m *machine) restart() { m.keeper, m.down = new(Keeper), false }

// newWorld has every clock right, and the first voter leading. The first five hosts are witnesses.
func newWorld(t *testing.T, seed uint64, voters, hosts int, adjust ...func(*world)) *world {
	w := &world{Live: state.New(), Rand: rand.New(rand.NewPCG(seed, 0)), t: t, now: noon, each: func() {}}
	for i := range voters + hosts {
		m := &machine{w: w, name: model.Machine{Controller: uint64(i + 1)}, rate: 1}
		if m.reboot(); i < voters {
			w.voters = append(w.voters, m)
		} else {
			w.hosts = append(w.hosts, m)
		}
	}
	for _, a := range adjust {
		a(w)
	}
	w.leader = w.voters[0]
	w.operator = w.must(apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	w.tenant = w.must(apply.Command{CreateTenant: &apply.CreateTenant{Name: "acme"}}).Tenant
	for i, m := range w.hosts {
		name := fmt.Sprint("host-", i)
		m.name = model.Machine{Host: w.must(apply.Command{EnrolHost: &apply.EnrolHost{Name: name, Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}, Key: model.HashToken(name)}}).Host}
	}
	w.joinHosts()
	w.run(time.Second)
	return w
}

// joinHosts gives each a session, and the first five a seat.
func (w *world) joinHosts() {
	var seats []rollout.Seat
	for i, m := range w.hosts {
		at := policy.EndpointFrom(netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(i + 1)}), 4789))
		join := &rollout.Join{Host: m.name.Host, After: w.Ledger().Host(m.name.Host).Latest, Token: 1, Tunnel: at, Witness: at, Lease: time.Second}
		w.must(apply.Command{Rollout: &rollout.Command{Join: join}})
		m.down, seats = false, append(seats, rollout.Seat{Host: m.name.Host, Addr: at})
	}
	if seats = seats[:min(len(seats), 5)]; len(seats) > 0 {
		w.must(apply.Command{Rollout: &rollout.Command{Panel: &rollout.PanelChange{Seats: seats}}})
	}
	if got := len(w.Ledger().Panel().Seats); got != len(seats) {
		w.t.Fatalf("there are %d witnesses", got)
	}
}

func (w *world) machines() []*machine {
	return append(w.voters[:len(w.voters):len(w.voters)], w.hosts...)
}

// stamped is a command as the leader would log it now.
func (w *world) stamped(c apply.Command) *apply.Command {
	c.At, c.Steady, c.Actor = w.leader.present().Time, w.leader.reading(), w.operator
	return &c
}

func (w *world) log(c apply.Command) model.Result { return w.Apply(w.stamped(c)) }

func (w *world) must(c apply.Command) model.Result {
	w.t.Helper()
	result := w.log(c)
	if result.Err != nil {
		w.t.Fatal(result.Err)
	}
	return result
}

// reload shows that a snapshot has all that the clock needs.
func (w *world) reload() {
	var saved bytes.Buffer
	err := w.Snapshot()(&saved)
	if err == nil {
		w.Live, err = state.Load(&saved)
	}
	if err == nil {
		err = w.CheckLoaded()
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) upVoters() (up []*machine) {
	for _, m := range w.voters {
		if !m.down {
			up = append(up, m)
		}
	}
	return up
}

func (w *world) hasQuorum() bool { return len(w.upVoters()) > len(w.voters)/2 }

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.each() {
		next := w.now.Add(Every)
		if w.hasQuorum() {
			w.round()
		}
		if w.now.Before(next) {
			w.now = next
		}
	}
}

// round is what the daemons do in each Every.
func (w *world) round() {
	up := w.upVoters()
	if w.leader.down {
		w.leader = up[w.IntN(len(up))]
	}
	heard := map[*machine][]*machine{}
	for _, h := range w.hosts {
		if !h.down {
			at := up[w.IntN(len(up))]
			heard[at] = append(heard[at], h)
		}
	}
	l, cluster := w.leader, Cluster{Self: w.leader.name.Controller, Members: map[uint64]bool{}, Named: w.leader.named}
	for _, m := range w.voters {
		cluster.Members[m.name.Controller] = true
	}
	delay := func(m *machine) {
		if m != l && w.trip > 0 {
			w.now = w.now.Add(time.Duration(w.Int64N(int64(w.trip / 2))))
		}
	}
	for _, m := range up {
		asked := l.steady()
		delay(m)
		r := Readings{Steady: m.reading(), Wall: model.DateOf(m.wall())}
		for _, h := range heard[m] {
			r.Hosts = append(r.Hosts, h.ask(m))
		}
		delay(m)
		l.keeper.Hear(m.name.Controller, r, asked, l.steady())
	}
	if set := l.keeper.Plan(w.View, cluster, l.steady()); set != nil {
		w.must(apply.Command{SetClock: set})
	}
	w.endWhatIsDue()
}

func (w *world) endWhatIsDue() {
	now := w.leader.present()
	if now.Guessed {
		return
	}
	if due := w.turns.Next(w.View, now.Time); due != nil {
		w.must(apply.Command{Expire: due})
	}
	if ended := w.ExpiredTokens(now.Time); ended != nil {
		w.must(apply.Command{Expired: ended})
	}
}

// ask is a host's request for a lease, and the grant.
func (m *machine) ask(of *machine) HostReading {
	r := HostReading{Host: m.name.Host, Wall: model.DateOf(m.wall())}
	if m.told != 0 {
		r.Time = m.told.Add(m.steady().Sub(m.toldAt))
	}
	if now := of.present(); !now.Guessed {
		m.told, m.toldAt = now.Time, m.steady()
	}
	return r
}

// powerOff has some machines off for a time, and boots them again.
func (w *world) powerOff(d time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.down = true
	}
	if w.hasQuorum() {
		w.run(d)
	} else {
		w.now = w.now.Add(d)
	}
	for _, m := range machines {
		m.reboot()
	}
}

func setClocks(off time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.off = off
	}
}

// change enforces it too, so that no tenant's window fills.
func (w *world) change(edits ...change.Edit) model.Result {
	result := w.log(apply.Command{Change: &change.Change{Tenant: w.tenant, Edits: edits}})
	for range 2 {
		v := w.Ledger().Version()
		w.must(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: w.tenant, Cleared: v, Opened: v}}}})
	}
	return result
}

func addBlock(n int, term model.Term) change.Edit {
	flows := policy.Block{Direction: policy.Both, Proto: policy.AnyProto, Hi: 65535, CIDR: blocked(n).Network(32)}
	return change.Edit{AddBlocks: &change.BlockList{Blocks: []model.BlockSpec{{Flows: flows, Term: term}}}}
}

func blocked(n int) policy.Addr { return 192<<24 | 2<<8 + policy.Addr(n) }

func (w *world) block(n int) *model.Block {
	if found := w.BlocksHolding(w.tenant, blocked(n)); len(found) > 0 {
		return found[0]
	}
	return nil
}

var defaultGroup = model.GroupRef{Name: "default"}

func rule(n int) policy.Rule {
	return policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: uint16(n), Hi: uint16(n)}
}

func addRule(n int, term model.Term) change.Edit {
	return change.Edit{AddRule: &change.AddRule{Group: defaultGroup, Rule: model.RuleSpec{Rule: rule(n), Term: term}}}
}

// ruleEnd is zero if the rule is gone.
func (w *world) ruleEnd(n int) model.Time { return w.Group(w.tenant, defaultGroup).Expires(rule(n)) }

func secret(n int) [32]byte { return model.HashToken(fmt.Sprint("secret-", n)) }

func (w *world) addToken(n int, life time.Duration) model.Result {
	return w.log(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleOperator, Hash: secret(n), Life: life}})
}

// works reports whether any controller would take a token.
func (w *world) works(n int) bool {
	for _, m := range w.upVoters() {
		if now := m.present(); !now.Guessed && w.Authenticate(secret(n), now.Time) != nil {
			return true
		}
	}
	return false
}

// endsAfter checks that something lasts for so much longer, to within a second.
func (w *world) endsAfter(left time.Duration, lasts func() bool) {
	w.t.Helper()
	if w.run(left - time.Second); !lasts() {
		w.t.Error("it has ended early")
	}
	if w.run(2 * time.Second); lasts() {
		w.t.Error("it outlasts its end")
	}
}
