package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Pull is one request for what updates do not bring: a reset, large changes, tenants' snapshots or the host's VMs.
// Several run side by side, so that nothing small waits for something large.
type Pull struct {
	wire.Pull
	From policy.Endpoint
	transfer
	borrowing
	// moves counts the replicas that were tried since the one that served the host last, which was served. left counts all that were left.
	moves, left int
	served      policy.Endpoint
	// forUpdate says that it asks for nothing more than the update. alone says that its one tenant is taken to be large.
	forUpdate, alone bool
}

// pulls are a host's open pulls, and what it has yet to pull.
type pulls struct {
	open    []*Pull
	channel wire.Channel
	kept    []*keptCopy
	// path is that of the last pull to end, at pathAt.
	path   path
	pathAt time.Time
	gauge  gauge
	// wantsUpdate says that not even a partial update would fit a datagram.
	wantsUpdate bool
	// large are the tenants that a replica left out of an answer, since they would have held the others up.
	large []id.Tenant
	// unplanned says that what the host lacks may have changed since pulls were last begun.
	unplanned bool
	// failures counts the answers in a row that could not be used, since failingSince. No pull begins before due.
	failures          int
	failingSince, due time.Time
}

// tenantsPerPull keeps a request within one packet.
const tenantsPerPull = 64

// Each answer costs the host some work for every tenant that it has. So while it lacks thousands, one pull at a time asks for tenantsPerWidePull.
// The others go on beside it, in case its request is too long for the network, or its tenants are large.
const tenantsPerWidePull = 8 * tenantsPerPull

func (p *Pull) wide() bool { return len(p.Tenants) > tenantsPerPull }

func (ps *pulls) find(id wire.PullID) *Pull {
	for _, p := range ps.open {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (ps *pulls) count(is func(*Pull) bool) (n int) {
	for _, p := range ps.open {
		if is(p) {
			n++
		}
	}
	return n
}

// relyOn reports whether to believe a replica that cannot open the host's datagrams. A cold pull goes to every replica,
// and one that is far behind may not know the host yet. So while there are such pulls, one of them must be waiting for that replica.
func (ps *pulls) relyOn(replica policy.Endpoint) bool {
	return ps.count(func(p *Pull) bool { return p.Cold }) == 0 || ps.count(func(p *Pull) bool { return p.Cold && p.From == replica }) > 0
}

// Pulled is an answer, decoded.
type Pulled struct {
	*wire.Pulled
	Catchups []Catchup
	// Entries are those of all hosts, if the answer has them.
	Entries []wire.Entry
	// Amendment is the update's, or nil.
	Amendment *vm.Amendment
}

// Catchup is a wire.Catchup, decoded. It has either the tenant's whole table, or its changes after From.
type Catchup struct {
	policy.Edit
	From, To  id.Version
	Table     *policy.Table
	RenamedAt id.Version
	Attached  policy.Attached
}

// load is for one that has a table.
func (k *Catchup) load(ops []byte, floor id.Version) policy.Load {
	return policy.Load{Tenant: k.Tenant, Table: k.Table, Ops: ops, Floor: floor, RenamedAt: k.RenamedAt, Attached: k.Attached}
}

// Decode does the work on an answer that need not hold up the Core.
func Decode(answer *wire.Pulled, host id.Host) (*Pulled, error) {
	entries, err := wire.ParseEntries(answer.Directory, answer.DirectorySince)
	if err != nil {
		return nil, err
	}
	p := &Pulled{Pulled: answer, Entries: entries}
	if p.Amendment, err = decodeAmendment(answer.Update.Amendment); err != nil {
		return nil, err
	}
	for _, t := range answer.Tenants {
		k := Catchup{Edit: policy.Edit{Tenant: t.Tenant, Floor: t.Floor}, From: t.From, To: t.To, RenamedAt: t.RenamedAt, Attached: t.Attached}
		if len(t.Segment) > 0 {
			t.Common = slices.Concat(policy.After(t.Segment, t.From), t.Common)
		}
		k.Ops = policy.Merge(make([]byte, 0, len(t.Common)+len(t.Local)), t.Common, t.Local)
		if t.From == 0 {
			table, err := policy.LoadImage(t.Snapshot, t.Ingress, host, k.Ops, t.Floor)
			if err != nil {
				return nil, err
			}
			k.Table, k.Ops = table, nil
		}
		p.Catchups = append(p.Catchups, k)
	}
	return p, nil
}

// decodeAmendment returns nil if there is none.
func decodeAmendment(encoded []byte) (*vm.Amendment, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	m := new(vm.Amendment)
	if err := wire.Unmarshal(encoded, m); err != nil {
		return nil, err
	}
	return m, nil
}

// needsReset is true at first, and after any error. No update can continue from the filter's head then.
func (c *Core) needsReset() bool { return c.epoch == 0 }

// lacksFences reports that the host cannot vouch, or has a seat and cannot acknowledge the latest fences.
func (c *Core) lacksFences() bool {
	return !c.witness.Informed() || c.memo.Seated && !c.witness.Current()
}

// cannotPull reports that for a lease's time, no controller's answer could be used.
func (c *Core) cannotPull(now time.Time) bool {
	return c.pulls.failures > max(c.present-1, 1) && now.Sub(c.pulls.failingSince) >= timing.Lease
}

// planPulls begins a pull for each thing that the host lacks, and that no open pull asks for.
func (c *Core) planPulls(now time.Time) {
	ps := &c.pulls
	ps.unplanned = false
	if c.keys.Epoch == 0 || c.replica == (policy.Endpoint{}) {
		return
	}
	if c.epoch != c.keys.Epoch {
		if len(ps.open) == 0 {
			ps.wantsUpdate = false
			c.beginPull(now, new(Pull))
		}
		return
	}
	if ps.wantsUpdate && ps.count(func(p *Pull) bool { return p.forUpdate }) == 0 {
		ps.wantsUpdate = false
		c.beginPull(now, &Pull{forUpdate: true})
	}
	c.pullTenants(now)
	if (c.lacksVMs() || c.lacksFences()) && ps.count(func(p *Pull) bool { return p.VMs }) == 0 {
		c.beginPull(now, &Pull{Pull: wire.Pull{VMs: true, Directory: c.lacksFences()}})
	}
	if len(ps.open) == 0 {
		ps.failures = 0
	}
}

// pullTenants asks for the small ones together, and for each large one by itself.
func (c *Core) pullTenants(now time.Time) {
	ps := &c.pulls
	var lacking policy.Lags
	for _, l := range c.behind {
		wanted := l.wanted || now.After(c.leasedUntil) // a dark host does not wait to see what the next update brings
		if wanted && ps.count(func(p *Pull) bool { return p.asksFor(l.tenant, false) }) == 0 {
			lacking = append(lacking, policy.Lag{Tenant: l.tenant, Head: l.head})
		}
	}
	few := len(lacking) <= largePulls // an update defers its largest tenants, so a few are best not asked for together first
	var loads policy.Lags
	for i := range c.loading {
		l := &c.loading[i]
		afresh := l.overtaken == nil
		if ps.count(func(p *Pull) bool { return p.asksFor(l.tenant, afresh) }) > 0 {
			continue
		}
		if afresh {
			c.restartLoad(l, c.head)
		}
		loads = append(loads, policy.Lag{Tenant: l.tenant, Head: l.pulledUpTo()})
	}
	// A load's pull also brings any changes that its tenant is behind by.
	lacking = append(slices.DeleteFunc(lacking, func(l policy.Lag) bool { return loads.HeadOf(l.Tenant, id.Forever) != id.Forever }), loads...)
	var changes, snapshots policy.Lags
	for _, l := range lacking {
		snapshot, large := l.Head == 0, has(ps.large, l.Tenant)
		room := ps.count(func(p *Pull) bool { return p.alone && p.asksFirstFor(snapshot) }) < largePulls
		switch {
		case !snapshot && c.isCold(now): // no lease waits for the small ones, and each would fall behind again while the next came
			changes = append(changes, l)
		case room && (large || few && !snapshot):
			c.beginPull(now, &Pull{Pull: wire.Pull{Tenants: policy.Lags{l}}, alone: true})
		case large:
		case snapshot:
			snapshots = append(snapshots, l)
		default:
			changes = append(changes, l)
		}
	}
	// The lease waits for changes, and a replica serves those first only in a pull that asks for no snapshot.
	c.pullTogether(now, changes)
	c.pullTogether(now, snapshots)
}

// pullTogether asks either for some small tenants' changes, or for their snapshots, as far as there is room for that kind.
func (c *Core) pullTogether(now time.Time, small policy.Lags) {
	for len(small) > 0 {
		alike := func(p *Pull) bool { return !p.alone && p.asksFirstFor(small[0].Head == 0) }
		if c.pulls.count(alike) == smallPulls {
			break
		}
		size := min(len(small), tenantsPerPull)
		if len(small) > tenantsPerWidePull && c.pulls.count(func(p *Pull) bool { return alike(p) && p.wide() }) == 0 {
			size = tenantsPerWidePull
		}
		tenants := small[:size]
		small = small[size:]
		slices.SortFunc(tenants, func(a, b policy.Lag) int { return cmp.Compare(a.Tenant, b.Tenant) })
		c.beginPull(now, &Pull{Pull: wire.Pull{Tenants: tenants}})
	}
}

// Besides one for an update and one for its VMs, a host has so many pulls open for large changes and for small ones, and as many again for snapshots.
const largePulls, smallPulls = 2, (wire.MaxPulls-2)/2 - largePulls

// Awaited reports that the lease waits for the answer.
func (p *Pull) Awaited() bool { return !p.Cold && p.asksFirstFor(false) }

func (p *Pull) asksFirstFor(snapshot bool) bool {
	return len(p.Tenants) > 0 && p.asksFor(p.Tenants[0].Tenant, snapshot)
}

// asksFor reports whether the pull asks for a tenant's snapshot, or else for its changes.
func (p *Pull) asksFor(t id.Tenant, snapshot bool) bool {
	head := p.Tenants.HeadOf(t, id.Forever)
	return head != id.Forever && (head == 0) == snapshot
}

func (c *Core) beginPull(now time.Time, p *Pull) {
	c.pulls.open = append(c.pulls.open, p)
	p.served, p.moves = c.replica, c.pulls.failures
	c.restartPull(now, p, c.NthReplica(p.moves))
}

// restartPull asks a replica for a new answer, from where the host stands now.
func (c *Core) restartPull(now time.Time, p *Pull, from policy.Endpoint) {
	p.Token, p.Epoch, p.Head, p.Start = c.token, c.epoch, c.head, c.start()
	p.Stride, p.VMsAt, p.Cold = c.strideBytes(), c.vms.at, c.isCold(now)
	if len(p.Tenants) == 1 && c.resumes(p.Tenants[0].Tenant) {
		p.Stride = keptForLoads // these changes go to a snapshot, so the filter's pace does not limit them
	}
	p.From, p.transfer = from, transfer{id: wire.PullID(c.Rand.Uint64()), first: from, began: now, trip: min(c.holder.Took(), timing.MaxRetry), path: path{window: firstWindow}}
	p.borrowing = borrowing{}
	if now.Sub(c.pulls.pathAt) < timing.MaxRetry { // one pull goes on where the last left off
		p.path, c.pulls.pathAt = c.pulls.path, time.Time{}
	}
	if c.pulls.gauge.slow() {
		p.window = leastWindow
	}
	p.nextTurn()
	c.request(now, p)
}

// cancelPulls ends the open pulls that a function picks. Their replicas forget them in time.
func (c *Core) cancelPulls(picks func(*Pull) bool) {
	c.pulls.open, c.pulls.unplanned = slices.DeleteFunc(c.pulls.open, picks), true
}

// Pulled takes a pull's decoded answer.
func (c *Core) Pulled(now time.Time, p *Pull, answer *Pulled, err error) {
	ps := &c.pulls
	// The replica is told only now, so that its pace allows for the decoding.
	c.sendRequest(p, p.relay, &wire.PullRequest{ID: p.id, Addr: c.Addr, Lends: true, LetDown: p.letDown})
	if !slices.Contains(ps.open, p) {
		return
	}
	wasCatchingUp := c.catchesUp(now)
	c.cancelPulls(func(open *Pull) bool { return open == p })
	if err == nil {
		err = c.pulled(now, p, answer)
	}
	if err != nil {
		c.pullFailed(now, p, err)
		return
	}
	ps.failures, ps.path, ps.pathAt, c.replica = 0, p.path, now, p.From
	c.noteLarge(p, answer)
	c.followCatchUp(now, wasCatchingUp)
	c.useGrants(now)
	// A barrier may be waiting for what has just come.
	c.sendSealed(&c.link, p.From, p.relay, c.acknowledgement(now, 0))
}

func (c *Core) pullFailed(now time.Time, p *Pull, err error) {
	ps := &c.pulls
	if ps.failures&(ps.failures+1) == 0 { // ever more seldom
		c.Log.Warn("cannot use what was pulled from a controller", "controller", p.From.String(), "err", err)
	}
	if ps.failures == 0 {
		ps.failingSince = now
	}
	ps.due, ps.wantsUpdate = p.began.Add(c.pauseAfter(ps.failures)), ps.wantsUpdate || p.forUpdate
	ps.failures++
}

// noteLarge keeps the list of the tenants that must be pulled alone, for as long as the host lacks anything of them.
func (c *Core) noteLarge(p *Pull, answer *Pulled) {
	ps := &c.pulls
	for _, l := range p.Tenants {
		answered := slices.ContainsFunc(answer.Catchups, func(k Catchup) bool { return k.Tenant == l.Tenant })
		if i, listed := slices.BinarySearch(ps.large, l.Tenant); !answered && !listed && !p.wide() {
			ps.large = slices.Insert(ps.large, i, l.Tenant)
		}
	}
	ps.large = slices.DeleteFunc(ps.large, func(t id.Tenant) bool {
		_, lags := c.searchLag(t)
		return !lags && c.findLoading(t) == nil
	})
}

func (c *Core) pulled(now time.Time, p *Pull, answer *Pulled) error {
	u := &answer.Update
	if answer.Epoch == c.epoch && u.To < c.head {
		// Another replica has brought the host further meanwhile. The snapshots are still of use.
		answer.Reset = false
	} else if answer.Epoch != c.keys.Epoch || !answer.Reset && (answer.Epoch != c.epoch || u.From > c.head) {
		return policy.ErrOutOfOrder
	}
	if err := c.enter(answer.Epoch); err != nil {
		return err
	}
	if err := c.apply(now, u, nil, answer); err != nil {
		return err
	}
	if p.Directory {
		c.witness.Inform(u.To, answer.Entries)
	}
	if answer.Reset { // a restored assignment is older than the host's
		c.vms = assignment{Assignment: c.vms.Assignment}
	}
	return c.amend(u.VMsAt, answer.Amendment)
}
