package replica

import (
	"fmt"
	"hash/fnv"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// smallTenant is the most hosts of a tenant whose changes need not wait for a round.
	smallTenant = 100
	// Such changes wait for one too once they come more often than promptGap, for a promptBurst or more.
	// Rounds then hardly pause, and tell their hosts for a tenth of the datagrams.
	promptGap, promptBurst = 400 * time.Microsecond, 100
	// racksPerDeal is how many racks a lane is dealt before the next gets any. So a small fleet wakes only one lane, and a large one is shared evenly.
	racksPerDeal = 16
)

// publisher turns commands into editions. Only Release and Restore use it, so it takes none of the applier's time.
type publisher struct {
	cfg  *Config
	feed *feed
	// lanes has each rack's, by its hash.
	lanes map[uint64]int
	// promptUntil is how long the small tenants' changes so far would have taken to come, each a promptGap after the last.
	promptUntil time.Time

	// draft is the edition that is being written, and then the latest.
	draft *edition
	gen   cow.Generation
}

// begin returns a fresh edition.
func (p *publisher) begin(now time.Time, frozen *store.View) *edition {
	ledger := frozen.Ledger()
	s := standing{
		state: frozen, began: now, started: p.draft != nil && p.draft.started, epochKey: wire.EpochKey(ledger.Secret(), ledger.Epoch()),
		controllers: frozen.HostsAddrs(0), commonAt: ledger.Version(),
	}
	s.sharedSecret = s.epochKey.ForShared()
	if ledger.Serves() {
		s.epoch = ledger.Epoch()
	}
	p.feed, p.lanes = newFeed(now, ledger), map[uint64]int{}
	p.open(&edition{standing: s, news: news{at: now, fresh: true}}, frozen)
	for slot := range int32(ledger.Slots()) {
		if h := ledger.HostAt(slot); h != nil {
			p.follow(h.ID)
		}
	}
	return p.close()
}

// deeds is what a run of commands has done that hosts must hear of.
type deeds struct {
	events rollout.Events
	// These hosts' VMs have changed, or their reports have been logged.
	reassigned, reporting []id.Host
	amended               []amended
	entries               []datedEntry
}

// deedsFor has room for what most commands do.
func deedsFor(commands []*apply.Command) deeds {
	edits := len(commands)
	for _, c := range commands {
		if c.Rollout != nil {
			edits += len(c.Rollout.Advances)
		}
	}
	return deeds{events: rollout.Events{Edits: make([]rollout.Edit, 0, edits), Barriers: make([]rollout.Barrier, 0, edits)}}
}

func (d *deeds) add(c *apply.Command, result *model.Result, events *rollout.Events) {
	d.events.Add(events)
	d.reassigned = append(d.reassigned, result.Reassigned...)
	for _, part := range result.Amended {
		d.amended = append(d.amended, amended{Amended: part, version: result.Version})
	}
	for i := range c.Reports {
		d.reporting = append(d.reporting, c.Reports[i].Host)
	}
	for i := range c.DiskReports {
		d.reporting = append(d.reporting, c.DiskReports[i].Host)
	}
	for i := range c.SnapshotReports {
		d.reporting = append(d.reporting, c.SnapshotReports[i].Host)
	}
}

// continueWith returns the edition of a run of commands.
func (p *publisher) continueWith(now time.Time, frozen *store.View, did *deeds) *edition {
	e := &edition{standing: p.draft.standing, news: news{at: now, events: did.events, reporters: slices.Compact(did.reporting)}}
	ledger, events := frozen.Ledger(), &e.events
	p.open(e, frozen)
	for _, tenant := range p.feed.record(ledger, events) {
		e.behind = append(e.behind, ledger.Members(tenant))
	}
	if p.feed.recordHosts(did.entries) || events.Fleet {
		e.behind = append(e.behind, ledger.Members(id.Fleet))
	}
	p.listBarriers()

	fences := false
	for _, host := range events.Hosts {
		p.follow(host)
		p.prompt(host)
		h := ledger.Host(host)
		fences = fences || h != nil && len(h.Sessions) > 0 && h.Sessions[0].FencedAt != 0
	}
	// The wait for a fenced lease cannot end before the witnesses have acknowledged the fence.
	if fences {
		for _, seat := range slices.Concat(ledger.Panel().Seats, ledger.PreviousPanel().Seats) {
			p.prompt(seat.Host)
		}
	}
	for _, slot := range events.TenantsChanged {
		p.touch(ledger.HostAt(slot))
	}
	for _, change := range did.amended {
		if h := p.copy(ledger.Host(change.Host)); h != nil && change.version >= h.vms.latest() {
			h.vms.add(now, change)
		}
	}
	for _, host := range did.reassigned {
		p.copy(ledger.Host(host))
		p.prompt(host)
	}
	p.feed.trim(now, e.version, p.cfg.Retain)
	return p.close()
}

// open makes an edition the draft, and brings what all hosts share up to a state.
func (p *publisher) open(e *edition, frozen *store.View) {
	p.draft, p.gen = e, cow.Next()
	ledger := frozen.Ledger()
	if addrs := frozen.HostsAddrs(e.commonAt); addrs != nil {
		e.controllers, e.commonAt = addrs, ledger.Version()
	}
	if e.state.Ledger().Restoring() != ledger.Restoring() {
		e.commonAt = ledger.Version()
	}
	_, networkAt := ledger.Network()
	e.commonAt = max(e.commonAt, networkAt, ledger.Panel().ID, ledger.Starts().Latest().At)
	e.state, e.version, e.started = frozen, ledger.Version(), e.started || ledger.Starts().Has(p.cfg.Salt)
}

func (p *publisher) close() *edition {
	e := p.draft
	e.logs, e.directory, e.wide = p.feed.publish(), p.feed.directory, p.feed.wide
	e.lanesInUse = min(max(len(p.lanes)-1, 0)/p.cfg.RacksPerDeal+1, p.cfg.Lanes)
	return e
}

func (p *publisher) listBarriers() {
	e, small := p.draft, 0
	e.events.Compact()
	e.barriers = make([]barrier, len(e.events.Barriers))
	for i, b := range e.events.Barriers {
		hosts, reach := e.state.Ledger().Awaits(b), e.state.Ledger().Reach(b.Tenant)
		isSmall := reach <= p.cfg.SmallTenant
		e.barriers[i] = barrier{hosts: hosts, tenant: b.Tenant, whole: len(hosts) == reach && !isSmall, prompt: isSmall}
		if isSmall {
			small++
		}
		if len(hosts) == reach {
			p.feed.sentToAll(b.Tenant)
		}
	}
	few := p.countSmall(small)
	for i := range e.barriers {
		e.barriers[i].prompt = e.barriers[i].prompt && few
	}
}

// countSmall takes the number of the draft's barriers that are small tenants', and reports whether they may be prompt.
// A barrier gains only if it is prompt on every replica. So this goes by their rate, which all see alike, and not by the run.
func (p *publisher) countSmall(barriers int) (few bool) {
	const burst = promptBurst * promptGap
	ahead := min(max(p.promptUntil.Sub(p.draft.at), 0)+time.Duration(barriers)*promptGap, 2*burst)
	p.promptUntil = p.draft.at.Add(ahead)
	return ahead <= burst
}

func (p *publisher) prompt(host id.Host) {
	if h := p.draft.hosts.Get(host); h != nil {
		p.draft.prompt = append(p.draft.prompt, h.Slot())
	}
}

// follow takes note of a host that is new or removed, or whose sessions, rack or key may have changed.
func (p *publisher) follow(host id.Host) {
	e := p.draft
	h := p.touch(e.state.Ledger().Host(host))
	if h == nil {
		if old := e.hosts.Get(host); old != nil {
			e.copies = append(e.copies, &hostCopy{Host: old.Host, enrolment: enrolment{lane: noLane}})
			e.hosts.Delete(p.gen, host)
		}
		return
	}
	record, _ := e.state.Host(host)
	h.enrolment = enrolment{entryAt: e.version, key: record.Key, linkKey: e.epochKey.ForHost(host, record.Key), rackHash: rackHash(h.Host)}
	h.panel = new(atomic.Pointer[wire.Panel])
	for _, key := range record.FormerKeys {
		h.revokedKeys = append(h.revokedKeys, e.epochKey.ForHost(host, key))
	}
	if record.Revoked {
		h.linkKey, h.revokedKeys = wire.Key{}, append(h.revokedKeys, h.linkKey)
	}
	if _, dealt := p.lanes[h.rackHash]; !dealt {
		p.lanes[h.rackHash] = len(p.lanes) / p.cfg.RacksPerDeal % p.cfg.Lanes
	}
	h.lane = p.lanes[h.rackHash]
	for _, s := range h.Sessions {
		e.joined = max(e.joined, s.ID.Joined())
	}
}

// rackHash makes a host that names no rack one by itself.
func rackHash(h *rollout.Host) uint64 {
	hash := fnv.New64a()
	if h.Rack == "" {
		fmt.Fprint(hash, "\x00", h.ID)
	} else {
		fmt.Fprint(hash, h.RackID())
	}
	return hash.Sum64()
}

// touch is copy for a host whose profile has changed. The host is sent that until it acknowledges the draft's version.
func (p *publisher) touch(h *rollout.Host) *hostCopy {
	c := p.copy(h)
	if c != nil {
		c.profileAt = p.draft.version
	}
	return c
}

// copy returns the draft's own copy of a host, or nil for nil.
func (p *publisher) copy(h *rollout.Host) *hostCopy {
	if h == nil {
		return nil
	}
	e := p.draft
	old := e.hosts.Get(h.ID)
	if old != nil && old.copiedAt == e.version {
		return old
	}
	record, _ := e.state.Host(h.ID)
	c := &hostCopy{
		Host: h, copiedAt: e.version, profileAt: e.version, vms: amendments{base: record.Reassigned},
		unboundAt: record.UnboundAt, detachedAt: record.DetachedAt, floatingAt: record.FloatingAt, feeds: p.feedsOf(h, old),
	}
	if old != nil {
		c.enrolment, c.vms = old.enrolment, old.vms
	}
	if old != nil && old.unboundAt == c.unboundAt && old.detachedAt == c.detachedAt && old.floatingAt == c.floatingAt {
		c.profileAt = old.profileAt
	}
	e.hosts.Set(p.gen, h.ID, c)
	e.copies = append(e.copies, c)
	return c
}

// feedsOf returns those of a host's tenants. It takes what it can from the host's last copy, if any, since the map of all tenants is seldom in the cache.
func (p *publisher) feedsOf(h *rollout.Host, old *hostCopy) []*tenantFeed {
	var had []id.Tenant
	if old != nil {
		had = old.Tenants()
		if slices.Equal(had, h.Tenants()) {
			return old.feeds
		}
	}
	feeds := make([]*tenantFeed, len(h.Tenants()))
	for i, t := range h.Tenants() {
		if j, kept := slices.BinarySearch(had, t); kept {
			feeds[i] = old.feeds[j]
		} else {
			feeds[i] = p.feed.tenants.Get(t)
		}
	}
	return feeds
}
