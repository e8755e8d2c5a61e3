package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// loading is a tenant that the host should hold, and denies until its snapshot has come.
type loading struct {
	tenant id.Tenant
	// ops are its changes after since, which bring a snapshot of that version or later up to the head.
	since, floor id.Version
	ops          []byte
	// old says that it was loading when the session began, or has been since a reset. Grants from before then did not wait for it.
	old bool
}

func (c *Core) findLoading(t id.Tenant) *loading {
	if i, ok := slices.BinarySearchFunc(c.loading, t, func(l loading, t id.Tenant) int { return cmp.Compare(l.tenant, t) }); ok {
		return &c.loading[i]
	}
	return nil
}

func has(sorted []id.Tenant, t id.Tenant) bool {
	_, ok := slices.BinarySearch(sorted, t)
	return ok
}

// receive handles a replica's update, and appends its acknowledgement to b. It returns nil if there is none.
func (c *Core) receive(now time.Time, replica policy.Endpoint, datagram, piece, b []byte) []byte {
	u := &c.update
	shared, datagram := c.assembly.Add(piece, datagram)
	if wire.KindOf(datagram) != wire.KindUpdate {
		return nil
	}
	if body, ok := c.link.Open(datagram); !ok || u.Parse(body) != nil || u.Token != c.token {
		return nil
	}
	if u.Part != nil {
		c.takePart(now, u.Part)
		return nil
	}
	if u.Shared != (wire.Key{}) && u.To > c.head {
		edits, ok := wire.OpenShared(u.Shared, shared)
		if !ok {
			return nil
		}
		shared = edits
	} else {
		shared = nil
	}
	if u.Called {
		c.Env.Called(replica)
	}
	switch {
	case u.Revoked:
		c.revoked(u.To)
	case c.epoch == 0 || u.From > c.head || u.To < c.head:
	case u.To < c.profileAt:
		// The last agent died between the memo and the filter. This update's profile is too old to take, and its edits are whole only with it.
	case u.Omitted:
		// From any later head, the sender tries again.
		if u.From == c.head {
			c.replica, c.pulls[updateLane].wanted = replica, true
		}
	default:
		if u.To > c.head {
			c.replica = replica
		}
		if err := c.apply(now, u, shared, nil); err != nil {
			c.Log.Error("cannot apply an update; loading the filter again", "err", err)
		}
	}
	if err := c.applyAhead(u); err != nil {
		c.Log.Error("cannot apply revocations ahead of an update", "err", err)
	}
	if u.Answer != nil {
		c.answered(now, replica, u)
	}
	c.useGrants(now)
	return c.link.Seal(b, c.acknowledgement(now, u.Stamp))
}

func (c *Core) acknowledgement(now time.Time, stamp wire.Stamp) *wire.Ack {
	a := &c.ack
	*a = wire.Ack{Token: c.token, Head: c.head, Stamp: stamp, Leased: c.memo.Leased, Loading: a.Loading[:0], Start: c.start()}
	for i := range c.loading {
		a.Loading = append(a.Loading, c.loading[i].tenant)
	}
	if c.profile == nil && len(c.held) < c.memo.Tenants { // only the last agent knew which
		a.Loading = append(a.Loading, id.Fleet)
	}
	if c.memo.Seated || c.revokedAt != 0 { // it may have been revoked before it heard of its seat
		a.Vouches = c.witness.Vouches(now)
		a.Vouches.Addr, a.Vouches.RevokedAt, a.Vouches.Token = c.Addr, c.revokedAt, c.token
	}
	return a
}

// start is zero while the memo may be of another epoch than the head.
func (c *Core) start() wire.Start {
	if c.epoch == 0 {
		return wire.Start{}
	}
	return c.memo.Start
}

// apply does all that an acknowledgement speaks for: the memo, the filter and the witness's knowledge. It skips
// what the filter has. pulled is nil for a datagram. After an error only a reset can follow.
func (c *Core) apply(now time.Time, u *wire.Update, shared []byte, pulled *Pulled) (err error) {
	p := &c.next
	*p = policy.Update{Epoch: c.epoch, From: c.head, To: max(u.To, c.head), Edits: p.Edits[:0]}
	defer func() {
		clear(p.Edits)
		if *p = (policy.Update{Edits: p.Edits}); err != nil {
			c.epoch = 0
		}
	}()
	directory := u.Directory
	if pulled != nil && pulled.Reset {
		p.Reset, p.Epoch, p.To, directory = true, pulled.Epoch, u.To, pulled.Directory
		c.profile, c.profileAt = nil, 0
	}
	if u.Profile != nil && (u.To > c.profileAt || u.To == c.profileAt && c.profile == nil) {
		if err := c.adopt(now, u, p, pulled); err != nil {
			return err
		}
	}
	var entries []wire.Entry
	if u.To > c.head || p.Reset {
		if entries, err = wire.ParseEntries(directory); err != nil {
			return err
		}
		for _, e := range entries {
			p.Routes = append(p.Routes, e.Route)
		}
		if err := c.amendRoster(entries, p.Reset); err != nil {
			return err
		}
		if err := c.sortEdits(shared, u.Edits, p); err != nil {
			return err
		}
	}
	if pulled != nil {
		c.addLoads(pulled, p)
	}
	if p.To == c.head && p.Network == nil && len(p.Loads) == 0 {
		return nil
	}
	if err := c.toFilter(p); err != nil {
		return err
	}
	c.finishLoads(now, p.Loads)
	if c.epoch, c.head = p.Epoch, p.To; p.Reset {
		c.resetTo = p.To
		c.witness.Reset(p.To, entries)
	} else {
		c.witness.Update(p.To, entries)
	}
	return nil
}

// tenantsEdits gives each tenant one edit, of its changes after a version, in the memory of an empty list.
func tenantsEdits(list []policy.Edit, shared, own []byte, after id.Version) ([]policy.Edit, error) {
	edits, sharedErr := wire.ParseEdits(list, shared)
	edits, ownErr := wire.ParseEdits(edits, own)
	slices.SortStableFunc(edits, func(a, b policy.Edit) int { return cmp.Compare(a.Tenant, b.Tenant) })
	list = edits[:0]
	for i := 0; i < len(edits); i++ {
		e := edits[i]
		if e.Ops = policy.After(e.Ops, after); i+1 < len(edits) && edits[i+1].Tenant == e.Tenant {
			i++
			local := policy.After(edits[i].Ops, after)
			e.Ops = policy.Merge(make([]byte, 0, len(e.Ops)+len(local)), e.Ops, local)
		}
		list = append(list, e)
	}
	clear(edits[len(list):])
	return list, errors.Join(sharedErr, ownErr)
}

// sortEdits gives the filter the edits of held tenants, and keeps those of loading ones.
func (c *Core) sortEdits(shared, own []byte, p *policy.Update) error {
	edits, err := tenantsEdits(p.Edits, shared, own, c.head)
	p.Edits = edits[:0]
	for _, e := range edits {
		if has(c.held, e.Tenant) {
			e.Ops = policy.After(e.Ops, c.headOf(e.Tenant))
			p.Edits = append(p.Edits, e)
		} else if l := c.findLoading(e.Tenant); l != nil {
			l.ops, l.floor = append(l.ops, policy.After(e.Ops, l.since)...), max(l.floor, e.Floor)
		}
	}
	clear(edits[len(p.Edits):])
	c.boundLoads(p.To)
	return err
}

// keptForLoads is minutes of a whole cluster's changes.
const keptForLoads = 64 << 20

// boundLoads gives up the edits of the tenants that have most. Each then needs a snapshot of head or later.
func (c *Core) boundLoads(head id.Version) {
	kept := 0
	for i := range c.loading {
		kept += len(c.loading[i].ops)
	}
	for kept > keptForLoads {
		most := c.findLoading(slices.MaxFunc(c.loading, func(a, b loading) int { return cmp.Compare(len(a.ops), len(b.ops)) }).tenant)
		kept -= len(most.ops)
		most.since, most.ops = head, nil
	}
}

// addLoads adds the snapshots that the kept edits continue.
func (c *Core) addLoads(pulled *Pulled, p *policy.Update) {
	at := pulled.Update.To
	p.Attached = pulled.Attached
	for _, load := range pulled.Loads {
		if l := c.findLoading(load.Tenant); l != nil && l.since <= at {
			load.Ops, load.Floor = policy.After(l.ops, at), l.floor
			p.Loads = append(p.Loads, load)
		}
	}
}

// finishLoads must wait until the filter has taken them, since reports, acknowledgements and a dark host's return all rest on it.
func (c *Core) finishLoads(now time.Time, loads []policy.Load) {
	for _, load := range loads {
		c.held = append(c.held, load.Tenant)
	}
	if len(loads) > 0 {
		slices.Sort(c.held)
		c.loading = slices.DeleteFunc(c.loading, func(l loading) bool { return has(c.held, l.tenant) })
		if c.reportAgain(now, true); len(c.reports.assignment.Unloaded) > 0 {
			c.handOver(c.reports.assignment)
		}
		c.holder.Hurry() // grants wait to hear of this, and only a request is repeated if it is lost
	}
}

// adopt takes a profile that is newer than the last.
func (c *Core) adopt(now time.Time, u *wire.Update, p *policy.Update, pulled *Pulled) error {
	profile, m := u.Profile, c.memo
	if m.Epoch != p.Epoch {
		m = memo{Epoch: p.Epoch, Vouched: m.Vouched, Secrets: m.Secrets, UnboundAt: m.UnboundAt, Withholds: !c.keptAddresses(now, pulled)}
	}
	m.followRestore(profile)
	m.Secrets = m.secretsFor(profile)
	tenants := m.tenants(profile)
	m.Tenants = len(tenants)
	if pulled != nil {
		m.Keys = pulled.Keys
	}
	m.At, m.Panel, m.Seated, m.Start = u.To, profile.Panel, profile.Seated, profile.Start
	session := c.usable(&m, profile.Session)
	if profile.Tunnel != c.Tunnel || profile.Addr != c.Addr || profile.NAT != c.natAddr {
		session = 0 // an agent that comes back at other addresses must join again to make them known
	}
	joined := session != m.Session
	if joined {
		if session == 0 {
			c.Log.Warn("the session has ended; joining again", "session", m.Session)
		}
		m.Session, m.Leased = session, false
	}
	if profile.Cloned && (c.profile == nil || !c.profile.Cloned) {
		c.Log.Error("another machine has joined as this host: stop one of them, and enrol it under its own name")
	}
	if c.profile == nil && c.natAddr != c.Tunnel.Addr && profile.Network.InPool(c.natAddr) {
		c.Log.Error("the host's NAT address is in a pool, so it cannot join: start its agent with another --nat-address", "address", c.natAddr)
	}
	if c.profile == nil && session == 0 && profile.Network.InPool(c.Tunnel.Addr) {
		c.Log.Error("the host's address is in a pool, so it cannot join unless it has joined from there before: give it another", "address", c.Tunnel.Addr)
	}
	if err := c.remember(m); err != nil {
		return err
	}
	if m.Session == 0 && (c.profile == nil || profile.Latest != c.profile.Latest) {
		c.holder.Hurry() // its last request could not ask to join, or named another session
	}
	c.profile, c.profileAt, p.Network = profile, u.To, new(profile.Network)
	p.Network.Secrets = m.Secrets

	if p.Reset {
		c.held, c.loading = nil, nil
	}
	c.held = slices.DeleteFunc(c.held, func(t id.Tenant) bool {
		if !has(tenants, t) {
			p.Drops = append(p.Drops, t)
		}
		return !has(tenants, t)
	})
	var next []loading
	for _, t := range tenants {
		if has(c.held, t) {
			continue
		}
		l := *cmp.Or(c.findLoading(t), &loading{tenant: t, since: p.To})
		l.old = l.old || joined || p.Reset
		next = append(next, l)
	}
	c.loading = next
	c.reportAgain(now, false)

	if len(profile.Controllers) > 0 && !slices.Equal(profile.Controllers, c.Saved.Controllers) {
		c.Saved.Controllers = profile.Controllers
		c.Env.Save(c.Saved)
	}
	return nil
}
