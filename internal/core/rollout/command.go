package rollout

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Command is rollout's entry in the replicated log. Any replica proposes what a host asks for; the
// rest comes from the leader. Each part states a fact that stays true, so applying
// a command late or twice does no harm.
type Command struct {
	Join     *Join        `cbor:"1,keyasint,omitempty"`
	Advances []Advance    `cbor:"2,keyasint,omitempty"`
	Fences   []SessionRef `cbor:"3,keyasint,omitempty"`
	// Losses are fenced sessions whose lease has surely run out.
	Losses []SessionRef `cbor:"4,keyasint,omitempty"`
	Panel  *PanelChange `cbor:"5,keyasint,omitempty"`
	// Resume ends the hold that follows a restore or an upgrade.
	Resume bool `cbor:"6,keyasint,omitempty"`
	// Start is any replica's first command: see Starts.
	Start uint64 `cbor:"8,keyasint,omitempty"`
	// Doubted is a version at which some replica's state was not the cluster's. Hosts that it served may hold anything, so all load their tables again.
	Doubted id.Version `cbor:"900,keyasint,omitempty"`
	// Resignation and Return are proposed by any replica.
	Resignation *Resignation `cbor:"140,keyasint,omitempty"`
	Return      *Return      `cbor:"141,keyasint,omitempty"`
	// RetireSecret is a value of Ledger.SecretToRetire, once the packets that were sent under the older secret have arrived.
	RetireSecret id.Version `cbor:"370,keyasint,omitempty"`
	// ReleaseNATs are values of Ledger.NATsToRelease, once the packets that were sent from those addresses have arrived.
	ReleaseNATs []id.Version `cbor:"442,keyasint,omitempty"`
	// NamesGroups is a tenant of which a VM has asked for a group by name. Any replica proposes it.
	NamesGroups id.Tenant `cbor:"960,keyasint,omitempty"`
}

// Resignation is the word of the machine at a seat that it knows its host to be revoked, and so vouches for no one until it has joined again.
type Resignation struct {
	Host      id.Host         `cbor:"1,keyasint"`
	Addr      policy.Endpoint `cbor:"2,keyasint"`
	RevokedAt id.Version      `cbor:"3,keyasint"`
}

// Join asks for a new session, which fences the host's older ones.
type Join struct {
	Host  id.Host  `cbor:"1,keyasint"`
	Token id.Token `cbor:"2,keyasint"`
	// After is the host's latest session as the agent knew it.
	After  id.Session      `cbor:"3,keyasint,omitempty"`
	Lease  time.Duration   `cbor:"4,keyasint"`
	Tunnel policy.Endpoint `cbor:"5,keyasint,omitzero"`
	NAT    policy.Addr     `cbor:"380,keyasint,omitempty"`
	// Witness is the agent's socket, for replicas and for other hosts.
	Witness policy.Endpoint `cbor:"6,keyasint,omitzero"`
	// KeptFloating is that of wire.Join. The ledger does not read it.
	KeptFloating bool `cbor:"580,keyasint,omitempty"`
}

// Advance says how far all of a tenant's hosts have got, leaving out those whose lease is lost.
type Advance struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	// Every host denies what the tenant revoked up to Cleared, and
	// admits what it granted below each floor that was logged up to Opened.
	Cleared, Opened id.Version
}

// SessionRef names a session.
type SessionRef struct {
	Host    id.Host    `cbor:"1,keyasint"`
	Session id.Session `cbor:"2,keyasint"`
}

// PanelChange names the next panel.
type PanelChange struct {
	Replaces id.Version `cbor:"1,keyasint,omitempty"`
	Seats    []Seat     `cbor:"2,keyasint"`
}

// Outcome is what a Command did.
type Outcome struct {
	// Freed are addresses that no host with a lease still binds to a VM.
	Freed []policy.Addr
	// Enforced has one entry for each change that is now confirmed.
	Enforced []Mark
	// Lost lists the hosts that are left with no lease at all.
	Joined, Fenced, Lost []id.Host
	// Returned is like Lost, for the hosts that gave their last lease back.
	Returned []id.Host
	// Rebooted lists those of Joined whose filter is not the one that joined before.
	Rebooted []id.Host
	// Resumed says that the hold has ended.
	Resumed bool
}

// Mark names one change.
type Mark struct {
	Tenant  id.Tenant
	Version id.Version
}

// Apply runs a command at the present version.
func (l Writer) Apply(c *Command) Outcome {
	var out Outcome
	if c.Start != 0 {
		l.start(c.Start)
	}
	if c.Doubted > l.reloadAt {
		l.reloadAt = l.version
	}
	if c.Join != nil {
		l.join(c.Join, &out)
	}
	if c.Resignation != nil {
		l.resign(c.Resignation)
	}
	if c.Return != nil {
		l.takeBack(c.Return, &out)
	}
	for _, ref := range c.Fences {
		l.fence(ref, &out)
	}
	for _, ref := range c.Losses {
		l.lose(ref, &out)
	}
	if c.Resume && l.held {
		l.events.Fleet = l.events.Fleet || l.Restoring()
		l.held, l.onlyUpgrading, l.former, out.Resumed = false, false, nil, true
	}
	for _, a := range c.Advances {
		l.advance(a, &out)
	}
	if c.Panel != nil {
		l.changePanel(c.Panel)
	}
	l.continueRotation(c.RetireSecret)
	l.releaseNATs(c.ReleaseNATs)
	l.nameGroups(c.NamesGroups)
	return out
}
