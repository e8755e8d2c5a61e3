package sim

import "github.com/palisade-cloud/palisade/internal/lab/record"

// Path is something rare that a run did. Each kind of fault is one too.
type Path string

// The paths that a range of seeds must take to prove anything about them.
const (
	Fenced              Path = "a session was fenced"
	FencesSkipped       Path = "a host that had been spared fences was given a seat"
	LeaseLost           Path = "a lease was waited out"
	LeaseReturned       Path = "a lease was given back"
	ZoneLost            Path = "a zone lost its power, and returned cold"
	PanelChanged        Path = "the panel changed"
	Vouched             Path = "witnesses extended a lease"
	Waived              Path = "a lease was extended without its version"
	OutageOutlasted     Path = "a healthy host outlasted a lease with no controller"
	ResetUnderLease     Path = "a leased filter was reloaded"
	Loading             Path = "a host loaded a new tenant"
	FellBehind          Path = "a host fell behind the history"
	UpdatePulled        Path = "a host pulled an update"
	Relayed             Path = "a relay answered for a rack"
	EditsShared         Path = "a relay handed on edits that its rack shares"
	EditsInPieces       Path = "those edits came in pieces"
	PullRelayed         Path = "a host pulled through a witness"
	TenantLeftBehind    Path = "an update left a tenant behind the host's head"
	EditSetAside        Path = "a host prepared a large edit beside other updates"
	CatchupCut          Path = "a tenant caught up in several strides"
	TenantReplaced      Path = "a snapshot took the place of a tenant's changes"
	TenantShed          Path = "a host shed a tenant to keep its lease"
	KeysAskedElsewhere  Path = "a host left a request for its keys for another replica"
	RelayDied           Path = "a relay failed with a bundle in hand"
	GrantRelayed        Path = "a partitioned host had a grant through a witness"
	ConfirmedBeforeLoss Path = "a change was confirmed while one of its tenant's hosts was fenced"
	Resumed             Path = "the hold after a restore ended"
	CloneRefused        Path = "a clone was refused"
	RivalLeaders        Path = "two controllers believed that they led"
	SnapshotSent        Path = "a replica was sent a snapshot"
	RequestLoggedTwice  Path = "a request was logged twice"
	Rescued             Path = "a VM was moved off a lost host"
	TenantForgotten     Path = "a tenant was left with no facts"
	AddressReused       Path = "an address went to another tenant"
	FloatingReused      Path = "a floating address went to another tenant"
	RuleExpired         Path = "the leader ended a rule"
	BlockExpired        Path = "the leader ended a block"
	RuleEndedByHost     Path = "a host ended a rule before the leader did"
	HostRemoved         Path = "a host was enrolled and removed"
	HeldPacketDelivered Path = "a packet was delivered after over a lease in flight"
)

// HealthyFenced breaks no promise if the host joins again in time, but the rarer it is the better.
const HealthyFenced Path = "a healthy host was fenced"

// RarePaths lists the paths that must be taken.
var RarePaths = []Path{
	Fenced, FencesSkipped, LeaseLost, PanelChanged, Vouched, Waived, OutageOutlasted, ResetUnderLease, Loading, FellBehind, UpdatePulled, KeysAskedElsewhere,
	PullRelayed, TenantLeftBehind, EditSetAside, CatchupCut, TenantReplaced, TenantShed,
	Relayed, EditsShared, EditsInPieces, RelayDied, GrantRelayed, ConfirmedBeforeLoss, Resumed, CloneRefused,
	RivalLeaders, SnapshotSent, RequestLoggedTwice, Rescued, TenantForgotten, AddressReused, FloatingReused, HeldPacketDelivered,
	RuleExpired, BlockExpired, RuleEndedByHost,
	Halted, HostRemoved, LeaseReturned, ZoneLost, Path(record.ZoneCut), Path(record.Deaf), Path(record.Mute),
}

func (w *world) saw(p Path) { w.outcome.Paths[p] = true }
