// Package core is an agent's protocol, with no I/O of its own but its calls to the filter.
// It stores no policy: the filter keeps its own head, and a new agent continues from there.
package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// Env is the world as a Core acts on it. No method calls back into the Core before it returns.
type Env interface {
	// Send does not keep the datagram.
	Send(to policy.Endpoint, datagram []byte)
	// Decode gives the bytes of a pull's answer, to be decoded and prepared for the filter. Core.Pulled follows.
	Decode(p *Pull, answer []byte)
	// Prepare has the filter prepare a large edit. Core.Prepared follows.
	Prepare(*Aside)
	// AskForKeys starts a request. Core.Keyed follows.
	AskForKeys(*KeyRequest)
	// Abandon ends a request whose outcome no longer matters.
	Abandon(*KeyRequest)
	// Called says that a replica has calls for the host's VMs.
	Called(policy.Endpoint)
	// Assign says what has changed of the VMs that the host should have. The first amendment is whole. It must not be altered.
	Assign(*vm.Amendment)
	// Save stores what it is given, without waiting. The controllers that it names are for SetControllers.
	// A new epoch must be on disk already: it is stored before Core.Keyed is given its keys.
	Save(Saved)
}

// Saved is all that an agent keeps on disk. It can start without it.
type Saved struct {
	// Epochs are those that the host has been in, oldest first. It never returns to one that it left.
	Epochs      []id.Epoch `json:"epochs,omitempty"`
	Controllers []string   `json:"controllers,omitempty"`
	// Peers are other hosts that may know the controllers, the latest first.
	Peers  []policy.Endpoint `json:"-"`
	Roster Roster            `json:"roster,omitzero"`
	// Addresses are its further ones, so that one which is lost in a restart or a reboot lingers too.
	Addresses []policy.Addr `json:"addresses,omitempty"`
}

// Config sets up a Core.
type Config struct {
	Host id.Host
	Kind vm.Kind
	// Addr is the socket of Env.Send.
	Tunnel, Addr policy.Endpoint
	// Resolvers are the operator's, to which the host forwards its VMs' queries.
	Resolvers []policy.Addr
	// Wall, unless nil, is the host's time of day. It is only reported.
	Wall   func() time.Time
	Saved  Saved
	Filter filter.Filter
	Env    Env
	Rand   *rand.Rand // must differ between one start and the next
	Log    *slog.Logger
	// OnLease, unless nil, is told just before each extension of the lease whether it needs no version, as one from the witnesses does not.
	OnLease func(vouched bool)
	// Names, unless nil, follows each update together with the filter.
	Names NameBook
	// Certificate, unless nil, has its end reported, so that the status can name it.
	Certificate Certificate
	// LongestStride is zero for the product's. A simulation's tenants would never reach that.
	LongestStride int
	// LargeEdit, unless zero, is the size from which the filter gains by preparing an edit.
	LargeEdit int
}

// memo is what the filter keeps for the next agent, so that a restart during an outage costs no lease.
// It is written before the update that changes it is applied, so it is never behind the head.
type memo struct {
	Epoch id.Epoch `cbor:"1,keyasint"`
	// At is the version of the profile that it comes from.
	At      id.Version `cbor:"2,keyasint,omitempty"`
	Keys    wire.Keys  `cbor:"3,keyasint"`
	Session id.Session `cbor:"4,keyasint,omitempty"` // zero once known to be fenced
	// Leased says that a replica has given the session a lease. Witnesses only extend one.
	Leased bool       `cbor:"5,keyasint,omitempty"`
	Panel  wire.Panel `cbor:"6,keyasint"`
	Seated bool       `cbor:"7,keyasint,omitempty"`
	// Returned is the newest session that the host has given back. No agent takes it up again.
	Returned id.Session `cbor:"10,keyasint,omitempty"`
	// Vouched is no earlier than this machine's last vouch, in nanoseconds.
	Vouched int64      `cbor:"8,keyasint"`
	Start   wire.Start `cbor:"9,keyasint,omitzero"`
	// UnboundAt is the profile's, or during a restore's hold one that no backup has.
	// Withholds says that the host serves no VM until a restore's hold ends.
	UnboundAt id.Version `cbor:"60,keyasint,omitempty"`
	Withholds bool       `cbor:"61,keyasint,omitempty"`
	// KeptFloating is that of the host's joins during a restore's hold.
	// DetachedAt and FloatingAt are the profile's. During a hold the first is zero, and so is the second unless KeptFloating.
	DetachedAt   id.Version `cbor:"580,keyasint,omitempty"`
	FloatingAt   id.Version `cbor:"582,keyasint,omitempty"`
	KeptFloating bool       `cbor:"581,keyasint,omitempty"`
	// Bars stands for the machines' addresses that the filter keeps VMs from.
	Bars fingerprint.Sum `cbor:"1162,keyasint,omitempty"`
	// Tenants is how many the filter should hold.
	Tenants int       `cbor:"62,keyasint,omitempty"`
	Roster  rosterLog `cbor:"193,keyasint,omitzero"`
	// Shed says that some of those which it lacks were shed.
	Shed bool     `cbor:"63,keyasint,omitempty"`
	Mark timeMark `cbor:"460,keyasint,omitzero"`
	// Secrets are those that the filter has been given for the tunnel.
	Secrets policy.Secrets `cbor:"370,keyasint,omitzero"`
	// Names is what the saved names must have reached to be trusted.
	Names names.Serial `cbor:"960,keyasint,omitempty"`
}

// Core is an agent's state. It is not safe for concurrent use. After any call, ask Due when to call Tick.
// A call's now must be read after its event, on the filter's clock.
type Core struct {
	Config
	token     id.Token
	checkedAt time.Time // when the filter's state was last read
	memo      memo
	// profile is nil until this agent has had one. No profile older than profileAt is of use.
	profile   *wire.Profile
	profileAt id.Version

	// epoch is zero unless updates can continue from head: not at first, and not after any error.
	epoch id.Epoch
	position
	// storedBehind is what the filter was last told of the tenants that are behind.
	storedBehind policy.Lags
	stride       stride
	expiry

	sealer wire.Sender
	link   wire.Channel
	seats  []wire.Channel
	// replica is the one that served the host last.
	replica policy.Endpoint
	// controllers has the cluster's present ones first, then those that it once had, and then the inquiry's referrals.
	controllers []policy.Endpoint
	present     int

	holder  *lease.Holder
	witness *lease.Witness
	// revokedAt is zero, or the newest version at which the host is known to be revoked.
	revokedAt id.Version
	// claimed says that the holder has asked for a lease.
	claimed bool
	// grants wait for the filter to hold their versions.
	grants []grant
	// waiver is zero, or when the host asked for the newest of them whose version is waived.
	waiver time.Time
	// term is the leader's, as of the last answer.
	term uint64
	// unansweredSince is when the host first asked for a lease since a replica last answered, or zero.
	unansweredSince time.Time
	leasedUntil     time.Time
	served          bool
	departure       departure
	route           route
	prompter        prompter
	// overdue is that of the newest grant.
	overdue id.Version
	// lastResortFor is the end of the lease for which the host last tried its last resort.
	lastResortFor time.Time

	inquiry     inquiry
	keys        keyring
	pulls       pulls
	relay       relay
	assembly    wire.Assembly
	vms         assignment
	reports     reports
	addresses   []policy.Addr
	addressSeen policy.OwnAddresses
	recorded    recordedAddresses
	pages       addressPages
	// inherited has, in order, the saved addresses that this agent has not seen.
	inherited []policy.Addr
	// natAddr and faults are as the filter last gave them.
	natAddr policy.Addr
	faults  []string

	// These are used again for each datagram.
	update wire.Update
	next   policy.Update
	ack    wire.Ack
	out    []byte
}

// New starts an agent on a filter that may hold an earlier agent's tables and lease.
func New(now time.Time, cfg Config) (*Core, error) {
	c := &Core{Config: cfg, sealer: wire.Sender{Salt: cfg.Rand.Uint64()}, memo: memo{Vouched: now.UnixNano()}}
	if err := c.checkFilter(now); err != nil {
		return nil, err
	}
	c.resumeNames()
	c.inheritAddresses(now)
	c.witness = lease.NewWitness(c.head, time.Unix(0, min(c.memo.Vouched, now.UnixNano())))
	return c, c.resumeWitness(now)
}

// checkFilter starts afresh if the filter is not the one that the agent knew.
func (c *Core) checkFilter(now time.Time) error {
	c.checkedAt = now
	s, err := c.Filter.State()
	if err != nil {
		return err
	}
	c.followFilter(now, &s)
	return nil
}

// followFilter must be given every State that the filter reports, since any of them may begin a new instance.
func (c *Core) followFilter(now time.Time, s *filter.State) {
	c.natAddr, c.faults = s.NATAddr, s.Faults[:min(len(s.Faults), wire.MaxFaults)]
	c.deadlines = s.Expiry
	if s.Token == c.token {
		return
	}
	if c.token != 0 {
		c.Log.Warn("the filter lost its tables; loading them again")
	}
	c.token, c.leasedUntil, c.epoch, c.profile, c.holder = s.Token, s.LeasedUntil, s.Epoch, nil, nil
	c.position, c.storedBehind = position{head: s.Head, held: slices.Sorted(slices.Values(s.Tenants))}, s.Behind
	for _, l := range s.Behind {
		c.leaveAt(now, l.Tenant, l.Head).wanted = true
	}
	c.settle()
	c.cancelPulls(func(*Pull) bool { return true })
	var m memo
	if wire.Unmarshal(s.Memo, &m) != nil || m.Epoch != s.Epoch {
		c.epoch, m = 0, memo{Vouched: c.memo.Vouched}
	}
	if m.Epoch != 0 { // an agent whose filter was wiped keeps the keys that it has
		c.useKeys(wire.EpochKeys{Epoch: m.Epoch, Keys: m.Keys})
	}
	c.profileAt = max(m.At, s.Head)
	c.unspent = m.Mark.Unspent
	c.setMemo(m)
}

func (c *Core) remember(m memo) error {
	err := c.Filter.Remember(wire.Marshal(m))
	if err == nil {
		c.setMemo(m)
	}
	return err
}

func (c *Core) setMemo(m memo) {
	was := c.memo
	c.memo = m
	if m.Keys != was.Keys {
		c.link, c.revokedAt = c.sealer.Channel(c.Host, m.Keys.Link), 0
	}
	if c.holder == nil || m.Session != was.Session || m.Keys != was.Keys {
		c.newHolder()
	}
	if m.Seated && !was.Seated {
		c.holder.Hurry()
	}
	c.holder.Seated = m.Seated
	if !slices.Equal(m.Panel.Seats, was.Panel.Seats) {
		c.holder.NewPanel()
		c.seats = nil
		for _, seat := range m.Panel.Seats {
			c.seats = append(c.seats, c.sealer.Channel(c.Host, seat.Key))
		}
	}
}

// newHolder makes the answers to all earlier requests worthless.
func (c *Core) newHolder() {
	c.holder, c.claimed, c.served = lease.NewHolder(c.Rand), false, false
	c.grants, c.waiver, c.overdue = nil, time.Time{}, 0
	c.holder.Seated = c.memo.Seated
}

// SetControllers gives the addresses of the replicas, and others at which one may be.
func (c *Core) SetControllers(present []policy.Endpoint, former ...policy.Endpoint) {
	named := slices.Concat(present, former)
	c.inquiry.referrals = slices.DeleteFunc(c.inquiry.referrals, func(e policy.Endpoint) bool { return slices.Contains(named, e) })
	c.controllers, c.present, c.pulls.unplanned = slices.Concat(named, c.inquiry.referrals), len(present), true
	if len(present) > 0 && !slices.Contains(c.controllers, c.replica) {
		c.replica = present[c.Rand.IntN(len(present))]
	}
}

// NthReplica counts on from the one that served the host last, through the present ones and then the former.
func (c *Core) NthReplica(n int) policy.Endpoint {
	if n == 0 || len(c.controllers) == 0 {
		return c.replica
	}
	n %= len(c.controllers)
	if n >= c.present {
		return c.controllers[n]
	}
	return c.controllers[(slices.Index(c.controllers[:c.present], c.replica)+c.present+n)%c.present]
}

// Datagram handles one, which it overwrites and does not keep.
func (c *Core) Datagram(now time.Time, from policy.Endpoint, b []byte) {
	if c.takePulled(now, from, b) || c.memo.Epoch == 0 {
		return
	}
	switch wire.KindOf(b) {
	case wire.KindUpdate:
		if ack := c.receive(now, from, b, nil, c.out[:0]); ack != nil {
			c.send(from, ack)
			c.noteAnswer(policy.Endpoint{})
			c.prompter.heardDirect(&c.update)
		}
	case wire.KindVia:
		via, shared, inner := wire.ParseVia(b)
		if kind := wire.KindOf(inner); kind == wire.KindAck || kind == wire.KindPull || kind == wire.KindReport {
			c.gather(now, via, inner)
		} else if kind == wire.KindGrant {
			c.takeGrant(now, via.Replica, from, inner)
		} else if ack := c.receive(now, via.Replica, inner, shared, via.Append(c.out[:0], nil)); ack != nil {
			if c.update.Omitted {
				c.prompter = prompter{from, c.update.To}
			}
			c.send(from, ack)
			c.noteAnswer(from)
		}
	case wire.KindGrant:
		c.takeGrant(now, from, policy.Endpoint{}, b)
	case wire.KindBundle:
		c.handOn(now, from, b)
	case wire.KindAsk:
		c.asked(now, from, b)
	case wire.KindVouch, wire.KindReceipt:
		c.replied(now, b)
	}
}

// noteAnswer follows an update. witness is zero if it came direct.
func (c *Core) noteAnswer(witness policy.Endpoint) {
	if a := c.update.Answer; a != nil && !a.InRound {
		c.heardThrough(a.Request, witness)
	}
}

// takePulled handles the datagrams that a host with no policy needs, and reports whether this was one.
func (c *Core) takePulled(now time.Time, from policy.Endpoint, b []byte) bool {
	switch wire.KindOf(b) {
	case wire.KindPing:
		c.pinged(now, from)
	case wire.KindInquiry:
		c.refer(now, from, b)
	case wire.KindReferral:
		c.referred(b)
	case wire.KindSummons:
		c.summoned(now, from)
	case wire.KindUnknown:
		c.keys.doubted = c.keys.doubted || c.pulls.relyOn(from)
	case wire.KindBorrow:
		c.lend(b)
	case wire.KindLent:
		c.takeLent(now, b)
	case wire.KindParts:
		c.takeParts(now, from, policy.Endpoint{}, b)
	case wire.KindVia:
		via, _, inner := wire.ParseVia(b)
		if wire.KindOf(inner) != wire.KindParts {
			return false
		}
		c.takeParts(now, via.Replica, from, inner)
	default:
		return false
	}
	return true
}

// send takes a datagram that was built in c.out.
func (c *Core) send(to policy.Endpoint, datagram []byte) {
	c.out = datagram
	c.Env.Send(to, datagram)
}

// Due is when Tick next has something to do. It may be in the past.
func (c *Core) Due() time.Time {
	due := c.holder.Due
	sooner := func(at time.Time) {
		if at.Before(due) {
			due = at
		}
	}
	for i := range c.relay.open {
		sooner(c.relay.open[i].due)
	}
	if !c.stride.began.IsZero() {
		sooner(c.stride.began)
	}
	if !c.expiryDue.IsZero() {
		sooner(c.expiryDue)
	}
	if at := c.lastResortAt(); !at.IsZero() {
		sooner(at)
	}
	if c.mayReport() {
		sooner(time.Time{})
	}
	for i := range c.reports.open {
		sooner(c.reports.open[i].due)
	}
	if c.needsKeys() {
		sooner(c.keys.due)
	}
	if c.pulls.unplanned {
		sooner(c.pulls.due)
	}
	for _, p := range c.pulls.open {
		if !p.whole() {
			sooner(p.due)
		}
	}
	return due
}

// Tick does what is due.
func (c *Core) Tick(now time.Time) {
	c.endStride(now)
	c.pulls.gauge.expire(now)
	c.answerGathered(now)
	c.dropCopies(now)
	c.tryLastResort(now)
	if !c.holder.Due.After(now) {
		c.ask(now)
		c.inquire(now)
		c.countAsk()
		c.keepRoster()
	} else {
		c.tickExpiry(now)
	}
	c.tickReports(now)
	if c.needsKeys() && !c.keys.due.After(now) {
		c.tickKeys(now)
	}
	for _, p := range c.pulls.open {
		if !p.whole() && !p.due.After(now) {
			c.tickTransfer(now, p)
		}
	}
	if c.pulls.unplanned && !c.pulls.due.After(now) {
		c.planPulls(now)
	}
}

// Status is an agent's own view of how it stands.
type Status struct {
	Session id.Session
	// Head is the version that the host acknowledges.
	Head id.Version
	// Fences is the version up to which it would acknowledge fences as a witness.
	Fences id.Version
	// Served says that a replica has given this agent a lease for the session.
	Served  bool
	Replica policy.Endpoint
}

// Status reports how the agent stands.
func (c *Core) Status() Status {
	return Status{c.memo.Session, c.complete, c.fencesHead(), c.served, c.replica}
}

// Certificate is the one that the host shows to controllers.
type Certificate interface {
	Expires() time.Time
	// Explain names the certificate in an error that it has caused.
	Explain(error) error
}

// Leased reports whether the host's lease is in force.
func (c *Core) Leased(now time.Time) bool { return now.Before(c.leasedUntil) }
