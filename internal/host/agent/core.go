// Package agent keeps one host's filter and VMs in step with the controllers.
//
// Core is the protocol, with no I/O of its own but its calls to the filter. Run gives it sockets, a clock and a disk.
// The agent stores no policy: the filter keeps its own head, and a new agent fetches everything again.
package agent

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/core/witness"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// LinkID numbers a Core's connections, so that news of an old one can be told from the present one's.
type LinkID uint64

// Env is the world as a Core acts on it. No method calls back into the Core before it returns.
type Env interface {
	// Connect starts a connection. Core.Connected or Core.Disconnected follows, unless Hangup comes first.
	Connect(link LinkID, addr string)
	// Hangup ends the connection, made or not.
	Hangup()
	// Behind reports whether the connection waits for this host, which has yet to handle what has come.
	// The agent then stays, since a host that is short of CPU is only made slower by a new handshake.
	Behind() bool
	Send(*wire.Up)
	SendDatagram(to policy.Endpoint, b []byte)
	// Assign gives the whole list of VMs that the host should have.
	Assign([]vm.Spec)
	Save(Saved) error
}

// Saved is all that an agent keeps on disk. It can start without it.
type Saved struct {
	// Epochs are those that the host has been in, oldest first. It never returns to one that it left.
	Epochs      []id.Epoch `json:"epochs,omitempty"`
	Controllers []string   `json:"controllers,omitempty"`
}

// CoreConfig sets up a Core.
type CoreConfig struct {
	Host            id.Host
	Controllers     []string
	Pinned          bool // use no controller's address but these
	Tunnel, Witness policy.Endpoint
	Saved           Saved
	Filter          filter.Filter
	Env             Env
	Rand            *rand.Rand // must differ between one start and the next
	Log             *slog.Logger
	// Prepare, unless nil, readies the filter for a large tenant in the background. Core.Prepared follows.
	Prepare func(link LinkID, tenant id.Tenant, snapshot []byte)
}

// memo is what the filter keeps for the next agent, so that a restart during an outage costs no lease.
// It is written before the update that changed it is acknowledged.
type memo struct {
	Epoch   id.Epoch      `cbor:"1,keyasint"`
	Session id.Session    `cbor:"2,keyasint,omitempty"` // zero once known to be fenced
	Lease   time.Duration `cbor:"3,keyasint,omitempty"`
	// Leased says that a replica has given the session a lease. Witnesses only extend one.
	Leased bool       `cbor:"4,keyasint,omitempty"`
	Panel  wire.Panel `cbor:"5,keyasint"`
}

// Core is an agent's state. It is not safe for concurrent use. After any call, ask Due when to call Tick.
type Core struct {
	CoreConfig
	token     id.Token
	memo      memo
	checkedAt time.Time // when the filter's state was last read
	// summonable is the last memo that had a panel, whose keys open a summons. It outlasts a flush of the filter.
	summonable memo

	// held is nil until this agent has given the filter a Reset, and after any error.
	held   map[id.Tenant]bool
	epoch  id.Epoch
	head   id.Version
	next   policy.Update // reused, with its Edits
	roster *witness.Roster
	key    wire.Key
	// informed says that this agent has had a replica's lease, and so knows every fence that an earlier one acknowledged.
	informed bool
	// leasedUntil is about when the filter's lease ends, whichever session got it. It is zero at a restart.
	leasedUntil time.Time

	link      link
	dialer    dialer
	lease     lease
	joins     joins
	summonses summonses

	statuses map[id.VM]vm.Status
	tenantOf map[id.VM]id.Tenant // of the VMs assigned
	loading  []id.Tenant         // as of the last update
}

// NewCore starts an agent on a filter that may hold an earlier agent's tables and lease.
func NewCore(now time.Time, cfg CoreConfig) (*Core, error) {
	c := &Core{CoreConfig: cfg}
	c.dialer.next = cfg.Rand.IntN(1 << 16)
	if err := c.checkFilter(now); err != nil {
		return nil, err
	}
	c.roster = witness.NewRoster(c.memo.Epoch)
	return c, nil
}

// checkFilter starts afresh if the filter is not the one that the agent knew.
func (c *Core) checkFilter(now time.Time) error {
	c.checkedAt = now
	s, err := c.Filter.State()
	if err != nil || s.Token == c.token {
		return err
	}
	if c.token != 0 {
		c.Log.Warn("the filter lost its tables; loading them again")
		c.disconnect(now, 0)
	}
	c.token, c.memo, c.held, c.lease, c.leasedUntil = s.Token, memo{}, nil, lease{}, time.Time{}
	var m memo
	if cbor.Unmarshal(s.Memo, &m) == nil && m.Epoch == s.Epoch {
		c.setMemo(m)
	}
	return nil
}

func (c *Core) remember(m memo) error {
	b, err := cbor.Marshal(m)
	if err == nil {
		err = c.Filter.Remember(b)
	}
	if err != nil {
		return err
	}
	if m.Session != c.memo.Session || m.Epoch != c.memo.Epoch {
		c.lease = lease{}
	}
	if m.Panel.ID != c.memo.Panel.ID {
		c.lease.polls = nil
	}
	c.setMemo(m)
	return nil
}

func (c *Core) setMemo(m memo) {
	if c.memo = m; len(m.Panel.Seats) > 0 {
		c.summonable = m
	}
}

// period is the time between renewals.
func (c *Core) period() time.Duration {
	return cmp.Or(c.memo.Lease, rollout.DefaultTiming.Lease) / rollout.RenewalsPerLease
}

// timer is something that a Core does when its time comes.
type timer struct {
	due func(*Core) (time.Time, bool)
	run func(*Core, time.Time)
}

var timers = [...]timer{
	{(*Core).checkDue, (*Core).check},
	{(*Core).heedDue, (*Core).heed},
	{(*Core).giveUpDue, (*Core).giveUp},
	{(*Core).dialDue, (*Core).dial},
	{(*Core).joinDue, (*Core).join},
	{(*Core).renewDue, (*Core).renew},
	{(*Core).pollDue, (*Core).poll},
}

// Due is when Tick next has something to do. It may be in the past.
func (c *Core) Due() time.Time {
	first, _ := c.checkDue()
	for _, t := range timers[1:] {
		if at, ok := t.due(c); ok && at.Before(first) {
			first = at
		}
	}
	return first
}

// Tick does what is due.
func (c *Core) Tick(now time.Time) {
	for _, t := range timers {
		if at, ok := t.due(c); ok && !at.After(now) {
			t.run(c, now)
		}
	}
}

// The check usually comes with a renewal, and has a timer for when there is none.
func (c *Core) checkDue() (time.Time, bool) { return c.checkedAt.Add(c.period() * 5 / 4), true }

func (c *Core) check(now time.Time) {
	if err := c.checkFilter(now); err != nil {
		c.Log.Error("cannot read the filter's state", "err", err)
	}
}

// Report gives the status of every VM that has one.
func (c *Core) Report(statuses []vm.Status) {
	var changed []vm.Status
	next := make(map[id.VM]vm.Status, len(statuses))
	for _, s := range statuses {
		if next[s.ID] = s; c.statuses[s.ID] != s {
			changed = append(changed, s)
		}
	}
	c.statuses = next
	c.sendReports(changed)
}

// followLoads notes which VMs wait for their tenants to load, and reports those that no longer do.
func (c *Core) followLoads(u *wire.Update) {
	if u.VMs != nil {
		c.tenantOf = make(map[id.VM]id.Tenant, len(*u.VMs))
		for _, spec := range *u.VMs {
			c.tenantOf[spec.ID] = spec.Tenant
		}
	}
	ended := slices.DeleteFunc(c.loading, func(t id.Tenant) bool { return slices.Contains(u.Loading, t) })
	if c.loading = slices.Clone(u.Loading); len(ended) > 0 {
		all := slices.Collect(maps.Values(c.statuses))
		c.sendReports(slices.DeleteFunc(all, func(s vm.Status) bool { return !slices.Contains(ended, c.tenantOf[s.ID]) }))
	}
}

// sendReports holds reports back until the host has a lease and the VM's tenant, since "running" must mean that packets pass.
func (c *Core) sendReports(list []vm.Status) {
	list = slices.DeleteFunc(list, func(s vm.Status) bool { return s.Phase == vm.Running && slices.Contains(c.loading, c.tenantOf[s.ID]) })
	if c.link.served && len(list) > 0 {
		slices.SortFunc(list, func(a, b vm.Status) int { return cmp.Compare(a.ID, b.ID) })
		c.Env.Send(&wire.Up{Reports: list})
	}
}

// Status is an agent's own view of how it stands.
type Status struct {
	Session id.Session
	Head    id.Version
	// Served says that the present connection has renewed the lease.
	Served bool
}

// Status reports how the agent stands.
func (c *Core) Status() Status { return Status{c.memo.Session, c.head, c.link.served} }
