package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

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
	if u.Shown != 0 {
		c.shown(now, u.Shown)
		return nil
	}
	if u.Shared != (wire.Key{}) && u.To > c.complete && len(u.Deferred) == 0 {
		edits, ok := wire.OpenShared(u.Shared, shared)
		if !ok {
			return nil
		}
		shared = edits
	} else {
		shared = nil
	}
	c.pulls.gauge.notePush(now, len(u.Edits)+len(shared))
	if u.Called {
		c.Env.Called(replica)
	}
	switch {
	case u.Revoked:
		c.revoked(u.To)
	case c.needsReset() || u.From > c.head || u.To < c.complete:
	case max(u.To, c.head) < c.profileAt:
		// The last agent died between the memo and the filter. This update's profile is too old to take, and its edits are whole only with it.
	case u.Empty():
		// From any later head, the sender tries again.
		if u.From >= c.complete {
			c.replica = replica
			c.wantEverything()
		}
	default:
		if u.To > c.head {
			c.replica = replica
		}
		defer c.followCatchUp(now, c.catchesUp(now))
		if err := c.apply(now, u, shared, nil); err != nil {
			c.Log.Error("cannot apply an update; loading the filter again", "err", err)
		} else if u.VMsAt != 0 {
			c.takeAmendment(u)
		}
		c.wantSkipped(u.From)
	}
	c.useGrants(now)
	if u.Answer != nil {
		c.answered(now, u.Answer)
		c.shedForGrant(now)
	}
	return c.link.Seal(b, c.acknowledgement(now, u.Stamp))
}

// takeAmendment leaves one that it cannot use to a pull.
func (c *Core) takeAmendment(u *wire.Update) {
	var m *vm.Amendment
	if c.vms.wantsAmendment(u.VMsAt) {
		m, _ = decodeAmendment(u.Amendment)
	}
	_ = c.amend(u.VMsAt, m)
}

// wantEverything has the host pull an update, and every tenant that is behind.
func (c *Core) wantEverything() {
	c.pulls.wantsUpdate, c.pulls.unplanned = true, true
	for i := range c.behind {
		c.behind[i].wanted = true
	}
}

// loseHead follows an error, after which only a reset can help.
func (c *Core) loseHead() {
	c.epoch = 0
	c.cancelPulls(func(*Pull) bool { return true })
}

func (c *Core) acknowledgement(now time.Time, stamp wire.Stamp) *wire.Ack {
	a := &c.ack
	*a = wire.Ack{Token: c.token, Head: c.complete, Stamp: stamp, Leased: c.memo.Leased, Loading: a.Loading[:0], Start: c.start(), SlowLink: c.pulls.gauge.slow()}
	for i := range c.loading {
		a.Loading = append(a.Loading, c.loading[i].tenant)
	}
	a.Shed, a.Ahead = c.shedTenants(), c.ahead(a.Loading)
	if c.profile == nil && len(c.held) < c.memo.Tenants { // only the last agent knew which
		a.Loading = slices.Insert(a.Loading, 0, id.Fleet)
		if c.memo.Shed {
			a.Shed = append(a.Shed, id.Fleet)
		}
	}
	if c.memo.Seated || c.revokedAt != 0 { // it may have been revoked before it heard of its seat
		a.Vouches = c.witness.Vouches(now)
	} else {
		a.Vouches = c.witness.LastWord(now)
	}
	if a.Vouches != nil {
		a.Vouches.Addr, a.Vouches.RevokedAt, a.Vouches.Token = c.Addr, c.revokedAt, c.token
		a.Vouches.Head = c.fencesHead()
	}
	return a
}

// fencesHead is the version up to which the host acknowledges fences.
func (c *Core) fencesHead() id.Version {
	if c.needsReset() { // with no start, a replica cannot tell which log a later version is of
		return min(c.witness.Head(), c.complete)
	}
	return c.witness.Head()
}

// start is zero while the memo may be of another epoch than the head.
func (c *Core) start() wire.Start {
	if c.needsReset() {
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
		*p = policy.Update{Edits: p.Edits}
		if err != nil {
			c.loseHead()
		}
	}()
	if pulled != nil && pulled.Reset {
		p.Reset, p.Epoch, p.To = true, pulled.Epoch, u.To
		c.profile, c.profileAt = nil, 0
	}
	if u.Profile != nil && (u.To > c.profileAt || u.To == c.profileAt && c.profile == nil) {
		if err := c.adopt(now, u, p, pulled); err != nil {
			return err
		}
	}
	var entries []wire.Entry
	skipsFences := u.SkipsFences && u.To > c.head
	if u.To > c.head || p.Reset {
		if entries, err = c.takeDirectory(u, pulled, p); err != nil {
			return err
		}
	}
	if u.To > c.complete && !p.Reset {
		if err := c.takeEdits(now, u, shared, p); err != nil {
			return err
		}
	}
	c.boundLoads(p.To)
	if pulled != nil {
		c.takeCatchups(now, pulled, p)
	}
	c.prune(p.To)
	c.pulls.unplanned = c.pulls.unplanned || p.Network != nil || len(c.behind) > 0
	if p.To == c.head && p.Network == nil && len(p.Loads) == 0 && slices.Equal(c.heldBehind(), c.storedBehind) {
		c.settle()
		return nil
	}
	if err := c.toFilter(now, p); err != nil {
		return err
	}
	c.finishLoads(p.Loads)
	c.epoch, c.head = p.Epoch, p.To
	c.settle()
	c.followLoads()
	switch {
	case p.AllRoutes:
		c.witness.Reset(p.To, entries)
	case skipsFences:
		c.witness.Skip(p.To)
	default:
		c.witness.Update(p.To, entries)
	}
	return c.rememberSheds()
}

// takeDirectory adds an update's routes to the filter's, and returns its entries for the witness.
func (c *Core) takeDirectory(u *wire.Update, pulled *Pulled, p *policy.Update) ([]wire.Entry, error) {
	entries, err := wire.ParseEntries(u.Directory)
	if err != nil {
		return nil, err
	}
	if p.Reset || pulled != nil && pulled.NewDirectory {
		entries, p.AllRoutes, p.Routes = pulled.Entries, true, make([]policy.Route, 0, len(pulled.Entries))
	}
	for i := range entries {
		if entries[i].Routed {
			p.Routes = append(p.Routes, entries[i].Route)
		}
	}
	return entries, c.amendRoster(entries, p.AllRoutes || u.SkipsFences)
}

// toFilter applies an update, with the tenants that it leaves behind. Only then may the host acknowledge what it brings.
func (c *Core) toFilter(now time.Time, p *policy.Update) error {
	p.Behind, p.Time = c.heldBehind(p.Loads...), c.timeOfDay
	c.stride.begin(now, p.Edits)
	if err := c.applyWithNames(p); err != nil {
		return err
	}
	c.storedBehind = p.Behind
	if p.Reset {
		c.deadlines.Last = 0
	}
	return nil
}

// finishLoads must wait until the filter has taken them, since reports, acknowledgements and a dark host's return all rest on it.
func (c *Core) finishLoads(loads []policy.Load) {
	for _, load := range loads {
		c.held = append(c.held, load.Tenant)
	}
	if len(loads) > 0 {
		slices.Sort(c.held)
		c.loading = slices.DeleteFunc(c.loading, func(l loading) bool { return has(c.held, l.tenant) })
		c.reports.followLoads()
		c.holder.Hurry() // grants wait to hear of this, and only a request is repeated if it is lost
	}
}

// adopt takes a profile that is newer than the last.
func (c *Core) adopt(now time.Time, u *wire.Update, p *policy.Update, pulled *Pulled) error {
	profile, m := u.Profile, c.memo
	if m.Epoch != p.Epoch {
		c.recorded = recordedAddresses{}
		m = memo{Epoch: p.Epoch, Vouched: m.Vouched, Secrets: m.Secrets, UnboundAt: m.UnboundAt, Withholds: c.withholds(now, pulled), KeptFloating: c.keptFloating(now, pulled)}
	}
	m.followRestore(profile)
	m.Secrets = m.secretsFor(profile)
	tenants := m.tenants(profile)
	m.Tenants = len(tenants)
	if pulled != nil {
		m.Keys = c.keys.Keys
	}
	if m.Seated && !profile.Seated {
		c.witness.Unseat(now, u.To)
	} else if m.Epoch != c.memo.Epoch {
		c.witness.Unseat(now, 0) // a version of the last epoch means nothing in this one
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
	forgotSheds := m.Shed && c.profile == nil
	c.profile, c.profileAt, p.Network = profile, u.To, new(profile.Network)
	p.Network.Secrets = m.Secrets

	c.follow(tenants, p, joined || p.Reset)
	if forgotSheds {
		c.presumeShed()
	}

	c.keepPeers(m.Panel.Seats)
	if len(profile.Controllers) > 0 && !slices.Equal(profile.Controllers, c.Saved.Controllers) {
		c.Saved.Controllers = profile.Controllers
		c.Env.Save(c.Saved)
	}
	return nil
}
