package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	agent "github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/sheds"
)

const (
	firstMachine policy.Addr = 192<<24 | 168<<16
	tunnelPort               = 4789
	agentPort                = 4790
)

// host is an enrolled identity. One machine has it, or with a clone two.
type host struct {
	*machine
	health
	id     id.Host
	key    [32]byte
	cloned bool
	owes   debts
}

// machine is a server. Its filter and VMs stand for the kernel and its guests, and outlive the agent.
type machine struct {
	// beforeExtend, if set, sees the filter as each lease is about to open it.
	beforeExtend func()

	*node
	// outdated says that its agents know only a controller that is gone.
	outdated bool
	w        *world
	host     *host
	addr     policy.Addr

	filter *userspace.Core // nil while the power is off
	token  id.Token
	life   filterLife
	// knownNAT is what the filter was last told that other hosts know of natAddr.
	natAddr, knownNAT policy.Addr
	// outside is what the filter was last told of the closed networks.
	outside policy.Outside
	// closedNATs are the former NAT addresses that the filter was last told to keep closed.
	closedNATs []policy.Addr
	// flushed is set from the loss of the filter's tables until the agent asks for its state.
	flushed bool
	guests  []*guest
	saved   agent.Saved
	agent   *process // nil while it is down
	// stops and outages count the faults that keep the agent, and the power, off.
	stops, outages int
	// trap, if set, springs at one of the agent's next calls of the filter.
	trap func() error
	// relayTrap, if set, springs once the agent has taken its next bundle.
	relayTrap func()
	// tap, if set, sees each datagram that the agent sends or receives.
	tap func([]byte)
	// loadTime, unless zero, is how long the filter takes to prepare a tenant, and prepareTime the same for a large edit.
	loadTime, prepareTime time.Duration
	// refusesLoads makes the filter fail each update that loads a tenant.
	refusesLoads bool
	// pulledAt is when the agent last asked for a pull's parts, or will have decoded an answer.
	pulledAt record.Time
	// partsFrom is where the last parts of a pull came from.
	partsFrom policy.Endpoint
	// applyTime is how long the filter takes over each byte of edits. The agent does nothing else meanwhile.
	applyTime time.Duration
	// pullTime is how long the agent takes to decode the answer to any pull.
	pullTime time.Duration
	// reportTime, unless zero, is how long after an assignment its VMs are reported.
	reportTime time.Duration
	// starved, unless zero, is how long the agent takes to get round to each datagram.
	starved time.Duration
	// readTime is how long the agent takes over each datagram. Those that come meanwhile wait.
	readTime time.Duration
	// renewedAt is when a replica's grant last extended the lease.
	renewedAt record.Time
	// tables are those that the filter was last given for each tenant. It edits them in place.
	tables map[id.Tenant]*policy.Table
	// routes and secrets are those that the filter was last given.
	routes  routes
	secrets policy.Secrets
	shed    sheds.Watch
	// behindSince has the tenants that the filter lists as behind.
	behindSince map[id.Tenant]record.Time
	heads       []headAt
	// wildUntil is when a lease that a faulty clock timed has surely ended.
	wildUntil record.Time
}

type guest struct {
	vm.Spec
	port *userspace.Port
}

func (w *world) newMachine(h *host, name string) *machine {
	m := &machine{node: w.net.newNode(name), w: w, host: h, addr: firstMachine + policy.Addr(len(w.machines))}
	w.machines = append(w.machines, m)
	m.newFilter()
	m.startAgent()
	return m
}

// newFilter starts a new life of the filter, as a boot or a flush of its tables does.
func (m *machine) newFilter() {
	m.token, m.flushed = id.Token(m.rng.Uint64()|1), false
	m.tables = map[id.Tenant]*policy.Table{}
	m.filter = userspace.NewCore(userspace.Config{
		Host: m.host.id, Token: m.token, Now: m.clock, Send: m.tunnel, Observe: m.observe,
		Uplink: func(b []byte) { m.arrived(0, packet.WithoutWrapper(b)) }, NAT: m.newNAT(),
	})
	for _, g := range m.guests {
		m.plug(g)
	}
}

// observe takes a drop. The record shows where a VM is placed, and not where it runs, so a packet
// that found no VM to go to or come from is recorded as lost on the way, unless its host may drop anything.
func (m *machine) observe(d userspace.Drop) {
	if m.w.live != nil && m.takesCopysDrop(d) {
		return
	}
	if m.cannotMasquerade(d) {
		m.fate(d.Packet, d.VM, record.Fate{Verdict: record.Lost})
		return
	}
	if probe, ok := packet.ParseProbe(d.Packet); ok && (d.Reason == packet.NotRunning || d.Reason == packet.Unbound) && m.host.excused == 0 {
		sent := &m.w.sent[probe.Tag]
		staleRoute := sent.From == 0 && !m.w.placed(sent.To, m)
		if staleRoute || d.Reason == packet.NotRunning && (m.starting(sent.From) || m.starting(sent.To)) {
			m.fate(d.Packet, d.VM, record.Fate{Verdict: record.Lost})
			return
		}
		for _, end := range [...]record.VM{sent.From, sent.To} {
			if m.loading(end) {
				placed := m.w.truth.loggedAt[m.w.truth.FindVM(id.VM(end)).Placed]
				m.fate(d.Packet, d.VM, record.Fate{Verdict: record.DroppedAtSource, Reason: uint8(d.Reason), Loading: true, Placed: placed})
				return
			}
		}
	}
	m.dropped(d)
}

// starting reports whether the host has yet to start a VM that it was given. Once it has, it has no excuse for a drop.
func (m *machine) starting(target record.VM) bool {
	return m.w.placed(target, m) && m.w.truth.FindVM(id.VM(target)).Reported == 0 &&
		!slices.ContainsFunc(m.guests, func(g *guest) bool { return record.VM(g.ID) == target && m.wanted(g) })
}

// loading reports whether that is for want of the VM's tenant. A host has had time to load one
// of which it has reported any VM running, or taken one in a live move, which leaves that VM unreported.
func (m *machine) loading(target record.VM) bool {
	if !m.starting(target) {
		return false
	}
	tenant := m.w.truth.FindVM(id.VM(target)).Tenant
	runsHere := func(v *model.VM) bool { return v.Host == m.host.id && (v.Reported == vm.Running || v.Second.Former) }
	return !m.holds(tenant) && !slices.ContainsFunc(m.w.vmsOf(tenant), runsHere)
}

// wanted reports whether the log has this very boot of a VM on the host.
func (m *machine) wanted(g *guest) bool {
	if live := m.w.live; live != nil && (&vm.Folder{Disk: g.Disk, Verdict: live.verdicts[g.Disk]}).GivenUp() {
		return false // A clone shares its host's verdicts, and must stop its copy of a guest that has left.
	}
	return m.w.placed(record.VM(g.ID), m) && m.w.truth.FindVM(g.ID).Boot == g.Boot
}

func (m *machine) holds(t id.Tenant) bool {
	s, err := m.filter.State()
	return err == nil && slices.Contains(s.Tenants, t)
}

func (m *machine) plug(g *guest) {
	m.noteTwins(g)
	g.port = m.filter.Plug(g.Spec, func(b []byte) { m.arrived(g.ID, b) })
}

func (m *machine) unplug(g *guest) {
	g.port.Close()
	m.w.rec.Stops = append(m.w.rec.Stops, record.Stop{VM: record.VM(g.ID), Host: record.Host(m.host.id), At: m.w.now})
}

func (m *machine) endpoint() policy.Endpoint { return policy.Endpoint{Addr: m.addr, Port: agentPort} }

func (m *machine) leased() bool { return m.filter != nil && m.filter.LeaseLeft() > 0 }

func (m *machine) startAgent() {
	p := &process{machine: m}
	m.agent = p
	cfg := agent.Config{
		Host: m.host.id, Saved: m.saved, Filter: p, Env: p, Rand: m.fork(), Log: m.w.logger(m.name),
		Tunnel: policy.Endpoint{Addr: m.addr, Port: tunnelPort}, Addr: m.endpoint(), LongestStride: 32 * m.w.maxUpdate, LargeEdit: cmp.Or(m.w.maxUpdate/2, filter.LargeEdit),
		OnLease: func(versionless bool) { p.versionless = versionless },
	}
	if m.w.live != nil {
		cfg.Kind = vm.Guests
	}
	if m.w.names != nil {
		cfg.Names = m.newBook()
	}
	var controllers []policy.Endpoint
	for _, c := range m.w.controllers {
		controllers = append(controllers, c.endpoint())
	}
	if m.outdated {
		controllers = []policy.Endpoint{{Addr: firstController, Port: 1}}
	}
	m.later(0, func() {
		var err error
		if p.core, err = agent.New(m.clock(), cfg); err == nil {
			p.handle(func(time.Time) { p.core.SetControllers(controllers) })
		} else if !p.ended() {
			m.stopAgent()()
		}
	})
}

func (m *machine) stopAgent() (restart func()) {
	m.stops++
	if m.stops == 1 {
		m.endProcess()
		m.agent = nil
	}
	return func() {
		m.stops--
		if m.stops == 0 {
			m.startAgent()
		}
	}
}

func (m *machine) powerOff() (boot func()) {
	m.outages++
	restart := m.stopAgent()
	m.filter, m.guests = nil, nil
	return func() {
		m.outages--
		if m.outages == 0 {
			m.newFilter()
		}
		restart()
	}
}

// process is one run of an agent, and its agent.Env. A process that is killed in
// mid-call runs on to the end of that call, but nothing that it does has any effect.
type process struct {
	*machine
	core       *agent.Core
	timerAt    time.Time
	assignment vm.Assignment
	// keyRequest is the latest.
	keyRequest *keyRequest
	// busyUntil is when the filter will have applied what it was last given.
	busyUntil record.Time
	// preparing has, for each tenant, when the last snapshot that loadTime held up is ready.
	preparing map[id.Tenant]record.Time
	// handling is the kind of the datagram in hand, or zero.
	handling wire.Kind
	// unread is what has come while it is reading.
	unread  agent.Backlog
	reading bool
	// versionless says that the lease is being extended by vouches, or by a waived grant.
	versionless bool
}

func (p *process) ended() bool { return p.agent != p }

// handle gives the core an event, then has it do whatever is due.
func (p *process) handle(event func(now time.Time)) {
	if p.ended() || p.core == nil {
		return
	}
	p.do(func() {
		event(p.clock())
		if p.busyUntil > p.now {
			p.handle(func(time.Time) {}) // once the filter is done
			return
		}
		if !p.core.Due().After(p.clock()) {
			p.core.Tick(p.clock())
		}
		if due := p.core.Due(); !p.ended() && (p.timerAt.IsZero() || due.Before(p.timerAt)) {
			p.timerAt = due
			p.after(p.until(due), func() {
				if p.timerAt.Equal(due) {
					p.handle(func(time.Time) { p.timerAt = time.Time{} })
				}
			})
		}
	})
}

// Called implements agent.Env. No client of the simulation makes calls.
func (p *process) Called(policy.Endpoint) {}

// Send implements agent.Env.
func (p *process) Send(to policy.Endpoint, b []byte) {
	if p.ended() {
		return
	}
	if p.tap != nil {
		p.tap(b)
	}
	if wire.KindOf(b) == wire.KindVouch {
		p.checkVouch(b)
	}
	p.noteWords(b)
	if wire.KindOf(b) == wire.KindReport && len(p.guests) > 0 && !p.flushed {
		p.checkReports(b)
	}
	if _, _, inner := wire.ParseVia(b); wire.KindOf(b) == wire.KindPull || wire.KindOf(b) == wire.KindVia && wire.KindOf(inner) == wire.KindPull {
		p.pulledAt = max(p.pulledAt, p.now)
	}
	if p.busyUntil > p.now {
		b = slices.Clone(b)
		p.after(p.busyUntil.Sub(p.now), func() { p.w.sendDatagram(p.node, p.endpoint(), to, b) })
		return
	}
	p.w.sendDatagram(p.node, p.endpoint(), to, b)
}

// channel opens and seals what passes between a host and the replicas.
func (w *world) channel(h *host) wire.Channel {
	ledger := w.truth.Ledger()
	return new(wire.Sender).Channel(h.id, wire.EpochKey(ledger.Secret(), ledger.Epoch()).ForHost(h.id, h.key))
}

// checkReports holds an agent to saying that a VM runs only if the filter has the VM's tenant.
func (p *process) checkReports(datagram []byte) {
	if !slices.ContainsFunc(p.guests, func(g *guest) bool { return !p.holds(g.Tenant) }) {
		return
	}
	channel, report := p.w.channel(p.host), wire.Report{}
	if body, ok := channel.Open(slices.Clone(datagram)); !ok || wire.Unmarshal(body, &report) != nil {
		return
	}
	for _, s := range report.VMs {
		if v := p.w.truth.FindVM(s.ID); p.w.placed(record.VM(s.ID), p.machine) && p.w.truth.ReportChanges(model.VMReport{Host: p.host.id, Status: s}) && !p.holds(v.Tenant) {
			p.w.fail(RunningIsLoaded, "%s reports VM %d without its tenant", p.name, s.ID)
		}
	}
}

func (m *machine) receive(from policy.Endpoint, b []byte) {
	p, kind := m.agent, wire.KindOf(b)
	if p == nil {
		return
	}
	if m.tap != nil {
		m.tap(b)
	}
	if kind == wire.KindParts && len(b) > wire.PartSize {
		m.partsFrom = from
	}
	if _, shared, update := wire.ParseVia(b); kind == wire.KindVia && len(shared) > 0 {
		m.w.saw(EditsShared)
		if len(update) == 0 {
			m.w.saw(EditsInPieces)
		}
	}
	switch {
	case m.readTime > 0 || p.reading:
		p.unread.Add(agent.Arrival{From: from, Data: b})
		p.readSlowly()
	case m.starved > 0:
		m.after(m.starved, func() { p.read(from, b) })
	default:
		p.read(from, b)
	}
	if trap := m.relayTrap; trap != nil && kind == wire.KindBundle {
		m.relayTrap = nil
		trap()
	}
}

func (p *process) read(from policy.Endpoint, b []byte) {
	p.handle(func(now time.Time) {
		p.handling = wire.KindOf(b)
		p.core.Datagram(now, from, b)
		p.handling = 0
	})
}

// Assign implements agent.Env. VMs start at once, but are reported late.
func (p *process) Assign(m *vm.Amendment) {
	if p.ended() {
		return
	}
	p.assignment.Amend(m)
	a := p.assignment
	specs := a.Specs
	if p.w.live != nil {
		specs = p.followOrders(a)
	}
	p.guests = slices.DeleteFunc(p.guests, func(g *guest) bool {
		gone := !slices.ContainsFunc(specs, func(s vm.Spec) bool { return g.ID == s.ID && g.Boot == s.Boot })
		if gone && p.wanted(g) {
			p.w.fail(StaysRunning, "%s stops VM %d, which it should run", p.name, g.ID)
		}
		if gone {
			p.unplug(g)
		}
		return gone
	})
	for _, s := range specs {
		if a.Waits(s) {
			continue
		}
		if i := slices.IndexFunc(p.guests, func(g *guest) bool { return g.ID == s.ID }); i >= 0 {
			p.guests[i].Spec = s
			continue
		}
		g := &guest{Spec: s}
		p.guests = append(p.guests, g)
		p.plug(g)
	}
	p.reportLater()
}

func (p *process) reportLater() {
	p.after(cmp.Or(p.reportTime, p.spread(time.Millisecond, 2*time.Second)), func() {
		p.handle(func(now time.Time) {
			var statuses []vm.Status
			for _, g := range p.guests {
				statuses = append(statuses, vm.Status{ID: g.ID, Boot: g.Boot, Phase: vm.Running})
			}
			report := reconcile.Report{VMs: statuses}
			if p.w.live != nil {
				p.reportDisks(&report)
			}
			p.core.Report(now, report)
		})
	})
}

// Save implements agent.Env.
func (p *process) Save(s agent.Saved) {
	if !p.ended() {
		p.saved = s
	}
}
