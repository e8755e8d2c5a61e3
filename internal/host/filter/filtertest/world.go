package filtertest

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

const (
	red  id.Tenant = 0xa1b2c3
	blue id.Tenant = 0x000007

	epoch       id.Epoch      = 0x1122334455667788
	firstSecret policy.Secret = 0xfedcba9876543210
	longLease                 = 30 * 24 * time.Hour
)

// The groups. Their numbers use all 32 bits, as real ones do.
const (
	clients id.Group = 0xc0000001 + iota
	servers
	spare
)

var (
	tenants    = []id.Tenant{red, blue}
	anywhere   = policy.Prefix{}
	stranger   = Outside.Addr + 7
	controller = Outside.Addr + 99
)

// world plays the control plane: it numbers changes, and hands each host as
// much of them as a case wants it to have.
type world struct {
	t       *testing.T
	net     Network
	h1, h2  *host
	more    []*host  // that a case has added
	log     []change // log[v-1] is version v
	vms     uint32
	ports   uint16
	lists   map[id.Group]policy.Networks // red's, at the head
	domains map[domain.Pattern]id.Group  // likewise

	// inRanges says that both tenants have the pool as a range.
	inRanges bool

	mu        sync.Mutex
	tags      uint64
	arrived   map[uint64]arrival
	recent    []arrival     // every packet, tagged or not, since taken was last called
	news      chan struct{} // closed and replaced at each arrival
	forbidden map[uint64]string
}

type change struct {
	tenant id.Tenant
	ops    []policy.Op
	noise  []policy.Op // which leave every fact as it was
}

// host holds both tenants, whatever its VMs: the hardest case for the wall.
type host struct {
	Host
	id          id.Host
	head, floor id.Version
	time        policy.Time
}

type guest struct {
	policy.VM
	tenant id.Tenant
	port   Port
	ranged bool
}

// newWorld starts two hosts with empty tenants and a long lease.
func newWorld(t *testing.T, newNetwork NewNetwork) *world {
	w := &world{t: t, ports: 40000, lists: map[id.Group]policy.Networks{}, domains: map[domain.Pattern]id.Group{}, news: make(chan struct{}), arrived: map[uint64]arrival{}, forbidden: map[uint64]string{}}
	w.net = newNetwork(t, w.receiver(0))
	w.h1, w.h2 = &host{id: 0xf0000001}, &host{id: 2}
	for _, h := range w.hosts() {
		h.Host = w.net.AddHost(h.id)
	}
	w.change(red)
	for _, h := range w.hosts() {
		h.floor = w.head()
		w.reset(h)
		w.lease(h, longLease)
	}
	return w
}

func (w *world) hosts() []*host   { return append([]*host{w.h1, w.h2}, w.more...) }
func (w *world) head() id.Version { return id.Version(len(w.log)) }

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// change commits a version, and tells no host.
func (w *world) change(tenant id.Tenant, ops ...policy.Op) id.Version {
	w.log = append(w.log, change{tenant: tenant, ops: ops})
	return w.head()
}

// enforce commits a version, and takes both hosts through it as a rollout does.
func (w *world) enforce(tenant id.Tenant, ops ...policy.Op) {
	w.t.Helper()
	w.change(tenant, ops...)
	w.push(w.hosts()...)
	w.raiseFloor(w.head(), w.hosts()...)
}

// push brings hosts' heads up to date, and leaves their floors.
func (w *world) push(hosts ...*host) {
	w.t.Helper()
	w.raiseFloor(0, hosts...)
}

// raiseFloor brings hosts' heads up to date, and their floors to at least floor.
func (w *world) raiseFloor(floor id.Version, hosts ...*host) {
	w.t.Helper()
	w.net.Settle()
	for _, h := range hosts {
		h.floor = max(h.floor, floor)
		u := &policy.Update{Epoch: epoch, From: h.head, To: w.head(), Time: h.time}
		for _, tenant := range tenants {
			u.Edits = append(u.Edits, policy.Edit{Tenant: tenant, Floor: h.floor, Ops: w.opsAfter(tenant, h.head)})
			if slow, ok := h.Host.(filter.Preparer); ok {
				slow.PrepareEdit(u.Edits[len(u.Edits)-1])
			}
		}
		w.must(h.Apply(u))
		h.head = u.To
	}
}

// reset gives a host a whole snapshot, as a newly started agent does.
func (w *world) reset(h *host) {
	w.t.Helper()
	w.net.Settle()
	u := w.snapshot(h.floor)
	u.Network.KnownNAT, u.Time = h.Tunnel().Addr, h.time
	w.must(h.Apply(u))
	h.head = w.head()
}

// reload brings a host up to date as an agent does with a large tenant: red comes as a table that was
// made, and prepared, some versions ago, with the changes since.
func (w *world) reload(h *host, made, floor id.Version) {
	w.t.Helper()
	w.net.Settle()
	all, since := w.opsAfter(red, 0), w.opsAfter(red, made)
	table, err := policy.LoadTable(all[:len(all)-len(since)], min(made, h.floor))
	w.must(err)
	if slow, ok := h.Host.(filter.Preparer); ok {
		slow.Prepare(red, table)
	}
	h.floor = max(h.floor, floor)
	w.must(h.Apply(&policy.Update{
		Epoch: epoch, From: h.head, To: w.head(),
		Loads: []policy.Load{{Tenant: red, Table: table, Ops: since, Floor: h.floor, Attached: w.attached()}},
		Edits: []policy.Edit{{Tenant: blue, Floor: h.floor, Ops: w.opsAfter(blue, h.head)}},
	}))
	h.head = w.head()
}

func (w *world) snapshot(floor id.Version) *policy.Update {
	u := &policy.Update{
		Epoch: epoch, To: w.head(), Reset: true,
		Network: firstNetwork(),
	}
	for _, h := range w.hosts() {
		u.Routes = append(u.Routes, policy.Route{Host: h.id, Tunnel: h.Tunnel()})
	}
	for _, tenant := range tenants {
		table, err := policy.LoadTable(w.opsAfter(tenant, 0), floor)
		w.must(err)
		u.Loads = append(u.Loads, policy.Load{Tenant: tenant, Table: table, Attached: w.attached()})
	}
	return u
}

// firstNetwork is the one that hosts start with.
func firstNetwork() *policy.Network {
	return &policy.Network{
		Pools: []policy.Prefix{Pool, FloatingPool}, Floating: []policy.Prefix{FloatingPool},
		Controllers: []policy.Addr{controller}, Secrets: policy.Secrets{Send: firstSecret},
	}
}

// setNetwork gives some hosts a variation of the first network, until their next reset.
func (w *world) setNetwork(vary func(*policy.Network), hosts ...*host) {
	w.t.Helper()
	w.net.Settle()
	for _, h := range hosts {
		network := firstNetwork()
		network.KnownNAT = h.Tunnel().Addr
		vary(network)
		w.must(h.Apply(&policy.Update{Epoch: epoch, From: h.head, To: h.head, Network: network}))
	}
}

func (w *world) opsAfter(tenant id.Tenant, after id.Version) []byte {
	var b []byte
	for v := after + 1; v <= w.head(); v++ {
		if c := w.log[v-1]; c.tenant == tenant {
			b = policy.AppendChange(b, v, slices.Concat(c.ops, c.noise)...)
		}
	}
	return b
}

func (w *world) lease(h *host, length time.Duration) {
	w.t.Helper()
	w.net.Settle()
	w.must(h.Extend(w.net.Now().Add(length)))
}

func (w *world) state(h *host) filter.State {
	w.t.Helper()
	s, err := h.State()
	w.must(err)
	return s
}

// restart wipes a host and gives it its policy again, but no lease.
func (w *world) restart(h *host) {
	w.t.Helper()
	w.net.Settle()
	h.Wipe()
	w.state(h)
	w.reset(h)
}

// plug connects a new VM of which the policy knows nothing. A zero addr stands for an unused one.
func (w *world) plug(tenant id.Tenant, h *host, addr policy.Addr, groups ...id.Group) *guest {
	g := w.newGuest(tenant, addr, groups)
	w.connect(g, h)
	return g
}

func (w *world) newGuest(tenant id.Tenant, addr policy.Addr, groups []id.Group) *guest {
	w.vms++
	if addr == 0 {
		addr = Pool.Addr + 0x100 + policy.Addr(w.vms)
	}
	// The ids differ only in their top byte, which a filter that kept 32 bits would lose.
	return &guest{tenant: tenant, ranged: w.inRanges, VM: policy.VM{ID: id.VM(w.vms)<<32 | 0xdeadbeef, Addr: addr, Groups: groups}}
}

func (w *world) connect(g *guest, h *host) {
	g.Host, g.port = h.id, w.portFor(g, h)
}

func (w *world) portFor(g *guest, h *host) Port {
	if router, is := h.Host.(Router); is && g.ranged {
		return router.PlugRanged(g.tenant, g.ID, g.Addr, w.receiver(g.ID))
	}
	return h.Plug(g.tenant, g.ID, g.Addr, w.receiver(g.ID))
}

// boot creates a VM and enforces it.
func (w *world) boot(tenant id.Tenant, h *host, groups ...id.Group) *guest {
	w.t.Helper()
	g := w.plug(tenant, h, 0, groups...)
	w.enforce(tenant, g.in(groups...))
	return g
}

// pairs runs a case for a client and a server on two hosts, and again on one.
// Both may send anywhere, and neither accepts anything yet.
func (w *world) pairs(run func(client, server *guest)) {
	w.t.Helper()
	for _, h := range []*host{w.h2, w.h1} {
		run(w.pair(h))
		w.enforce(red, w.undoRules(red)...)
	}
}

func (w *world) pair(serverHost *host) (client, server *guest) {
	w.t.Helper()
	w.enforce(red, add(clients, allEgress), add(servers, allEgress))
	return w.boot(red, w.h1, clients), w.boot(red, serverHost, servers)
}

// undoRules removes every rule that the tenant has.
func (w *world) undoRules(tenant id.Tenant) []policy.Op {
	var ops []policy.Op
	for _, c := range w.log {
		for _, op := range c.ops {
			if c.tenant != tenant || op.Kind != policy.AddRule && op.Kind != policy.RemoveRule {
				continue
			}
			ops = slices.DeleteFunc(ops, func(o policy.Op) bool { return o.Group == op.Group && o.Rule == op.Rule })
			if op.Kind == policy.AddRule {
				ops = append(ops, remove(op.Group, op.Rule))
			}
		}
	}
	return ops
}

// in is the edit that gives the VM these groups.
func (g *guest) in(groups ...id.Group) policy.Op {
	g.Groups = groups
	return policy.Op{Kind: policy.PutVM, VM: g.VM}
}

func (g *guest) deleted() policy.Op { return policy.Op{Kind: policy.DeleteVM, VM: g.VM} }

func add(g id.Group, r policy.Rule) policy.Op {
	return policy.Op{Kind: policy.AddRule, Group: g, Rule: r}
}

func remove(g id.Group, r policy.Rule) policy.Op {
	return policy.Op{Kind: policy.RemoveRule, Group: g, Rule: r}
}

var (
	allEgress  = policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535, CIDR: anywhere}
	allIngress = policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: 65535, CIDR: anywhere}
)

// from is an ingress rule for one service.
func from(peer id.Group, s service) policy.Rule {
	return policy.Rule{Direction: policy.Ingress, Proto: s.proto, Lo: s.port, Hi: s.port, Peer: peer}
}
