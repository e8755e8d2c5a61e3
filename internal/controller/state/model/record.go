package model

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Record is what one command did to one tenant, or under id.Fleet to the rest. The state keeps none: they go
// to package history, whose files hold them as they are tagged here. Each can be undone, to see the past.
type Record struct {
	Version id.Version `cbor:"1,keyasint"`
	At      Time       `cbor:"2,keyasint,omitempty"`
	Tenant  id.Tenant  `cbor:"3,keyasint,omitempty"`
	// Actor is zero if the controllers acted by themselves.
	Actor     TokenID `cbor:"4,keyasint,omitempty"`
	ActorName string  `cbor:"5,keyasint,omitempty"`
	ActorRole Role    `cbor:"6,keyasint,omitempty"`
	// What words all that the fields below do not show.
	What     string           `cbor:"7,keyasint,omitempty" fingerprint:"-"`
	Groups   []GroupChange    `cbor:"8,keyasint,omitempty"`
	VMs      []VMChange       `cbor:"9,keyasint,omitempty"`
	Taken    []policy.Addr    `cbor:"10,keyasint,omitempty"`
	Released []policy.Addr    `cbor:"11,keyasint,omitempty"`
	Cut      *[2][]Quarantine `cbor:"12,keyasint,omitempty"` // the tenant's quarantines, before and after
	Objects  []ObjectChange   `cbor:"33,keyasint,omitempty"`
	Blocks   []BlockChange    `cbor:"465,keyasint,omitempty"`
	Lists    []ListChange     `cbor:"1280,keyasint,omitempty"`
	Ranges   *RangeChange     `cbor:"1320,keyasint,omitempty"`
	// Forsaken are resting floating addresses that will no longer return to their VMs.
	Forsaken []policy.Addr `cbor:"582,keyasint,omitempty"`
	// Concerns has the VMs that only What speaks of, such as that of a snapshot.
	Concerns []id.VM `cbor:"420,keyasint,omitempty"`
	// Expired says that what it removes had run out of time.
	Expired bool `cbor:"466,keyasint,omitempty"`
	// Deleted is the tenant's name, in its last record.
	Deleted string `cbor:"13,keyasint,omitempty"`

	// VMEvents and HostEvents are each alone in their record.
	VMEvents   []VMEvent   `cbor:"1380,keyasint,omitempty"`
	HostEvents []HostEvent `cbor:"1381,keyasint,omitempty"`

	// Machines is alone in its record, but for the first.
	Machines *MachineChange `cbor:"90,keyasint,omitempty"`

	// Resumes is in the fleet's record of a restore, if that is known.
	Resumes *BackupPoint `cbor:"520,keyasint,omitempty"`

	// Waits says that a later record Confirms this one. That has nothing else but a version, a time and a tenant.
	Waits    bool         `cbor:"14,keyasint,omitempty"`
	Confirms []id.Version `cbor:"15,keyasint,omitempty"`
	// Lag counts the versions from the trail's oldest that still Waits to this one, plus one. So it is one if none does, and zero before release 0.5.0.
	Lag id.Version `cbor:"18,keyasint,omitempty"`
	// WaitsForVMs says that a later record Completes this one, once its VMs have done as it asks or have failed to,
	// or once the host that it shuts out has gone dark. That has nothing else but the Failure.
	WaitsForVMs bool       `cbor:"30,keyasint,omitempty"`
	Completes   id.Version `cbor:"31,keyasint,omitempty"`
	Failure     *Failure   `cbor:"32,keyasint,omitempty"`
	// Old marks a record from the trail that releases before 0.3.0 kept. Only those have Enforced.
	Old      bool `cbor:"17,keyasint,omitempty"`
	Enforced Time `cbor:"16,keyasint,omitempty"`
}

// IsEntry reports whether the trail shows the record. The others are sequels, or say which addresses machines had.
func (r *Record) IsEntry() bool { return !r.IsSequel() && (r.Machines == nil || r.What != "") }

// IsSequel reports whether the record says when earlier ones took hold, or what became of VMs or hosts.
func (r *Record) IsSequel() bool {
	return r.Confirms != nil || r.Completes != 0 || r.VMEvents != nil || r.HostEvents != nil
}

// BackupPoint is where a backup stands in the history.
type BackupPoint struct {
	Version id.Version `cbor:"1,keyasint"` // of its state, all of which was committed
	Taken   Time       `cbor:"2,keyasint"` // it has all that was done before then
}

// GroupChange is how a group changed. The empty name stands for not existing.
type GroupChange struct {
	ID          id.Group    `cbor:"1,keyasint"`
	Name        string      `cbor:"2,keyasint,omitempty"`
	Renamed     *string     `cbor:"3,keyasint,omitzero"` // from this
	Description *string     `cbor:"4,keyasint,omitzero"` // if new
	Added       []NamedRule `cbor:"5,keyasint,omitempty"`
	Removed     []NamedRule `cbor:"6,keyasint,omitempty"`
	Described   []NamedRule `cbor:"7,keyasint,omitempty"`
	// Before is now and then the whole earlier list of rules, so that undoing need not start from the present.
	Before *[]NamedRule `cbor:"8,keyasint,omitzero"`
	// Sets says where rules went, if the group has sets beside its own. Added and Removed are of their union.
	Sets []RuleSetChange `cbor:"9,keyasint,omitempty"`
	// Deadlines are for the trail, and EndsBefore for undoing. That has the rules whose end changed or, with Before, all that had one.
	Deadlines  []DeadlineChange `cbor:"10,keyasint,omitempty"`
	EndsBefore []RuleEnd        `cbor:"11,keyasint,omitempty"`
}

// OldName is the name before the change.
func (g *GroupChange) OldName() string { return *cmp.Or(g.Renamed, &g.Name) }

// NamedRule is a rule with the words that went with it at the time.
type NamedRule struct {
	_           struct{} `cbor:",toarray"`
	Rule        policy.Rule
	PeerName    string
	Description string
}

// NamedGroup is a group with its name at the time.
type NamedGroup struct {
	_    struct{} `cbor:",toarray"`
	ID   id.Group
	Name string
}

// VMChange is how a VM changed. Nil stands for not existing.
type VMChange struct {
	ID     id.VM        `cbor:"1,keyasint"`
	Before *VMFacts     `cbor:"2,keyasint,omitempty"`
	After  *VMFacts     `cbor:"3,keyasint,omitempty"`
	Joined []NamedGroup `cbor:"4,keyasint,omitempty"`
	Left   []NamedGroup `cbor:"5,keyasint,omitempty"`
	// Values are those that changed, beside the facts. Releases before 0.4.0 recorded none.
	Values []Value `cbor:"7,keyasint,omitempty"`
	// Did has the verbs for all else: start, stop, reboot, rescue, unrescue, move, resize and relabel.
	Did  []string    `cbor:"6,keyasint,omitempty"`
	Disk *DiskChange `cbor:"70,keyasint,omitempty"`
}

// VMFacts are all of a VM that bears on a verdict.
type VMFacts struct {
	Name        string       `cbor:"1,keyasint"`
	Addr        policy.Addr  `cbor:"2,keyasint"`
	Floating    policy.Addr  `cbor:"3,keyasint,omitempty"`
	Groups      []id.Group   `cbor:"4,keyasint,omitempty"`
	Quarantines []Quarantine `cbor:"5,keyasint,omitempty"`
	Stopped     bool         `cbor:"6,keyasint,omitempty"`
	Ranged      bool         `cbor:"1320,keyasint,omitempty"`
}

// Facts returns nil for no VM.
func (v *VM) Facts() *VMFacts {
	if v == nil {
		return nil
	}
	return &VMFacts{v.Name, v.Addr, v.Floating, v.Groups, v.Quarantines, v.Stopped, v.Ranged}
}

// Awaited is a record that is not yet enforced: for its own tenant or, in the operators' trail, for each of Tenants.
type Awaited struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	Tenants []id.Tenant
}

// OldestWaiting is for a record that has a Lag. It is id.Forever if none waits.
func (r *Record) OldestWaiting() id.Version {
	if r.Lag == 1 {
		return id.Forever
	}
	return r.Version + 2 - r.Lag
}

// MachineChange is how the list of Machines changed.
type MachineChange struct {
	Came []policy.Endpoint `cbor:"1,keyasint,omitempty"`
	Left []policy.Endpoint `cbor:"2,keyasint,omitempty"`
	// First says that no earlier change was recorded. Only the history of an upgrade from release 0.3.0 or before has it.
	First bool `cbor:"3,keyasint,omitempty"`
	// Host, unless empty, is the name of one whose NAT address was FormerNAT until now.
	Host      string      `cbor:"4,keyasint,omitempty"`
	FormerNAT policy.Addr `cbor:"5,keyasint,omitempty"`
}

// A handler says in words what its command is for. What became of hosts, tenants, tokens, images, controllers and networks is found here,
// by comparing the state before and after the command, so no handler can leave such an effect out.

// ObjectChange is how one of those changed.
type ObjectChange struct {
	Kind    string  `cbor:"1,keyasint"`
	ID      string  `cbor:"2,keyasint,omitempty"`
	Name    string  `cbor:"3,keyasint,omitempty"`
	Created bool    `cbor:"4,keyasint,omitempty"`
	Deleted bool    `cbor:"5,keyasint,omitempty"`
	Values  []Value `cbor:"6,keyasint,omitempty"` // none if it is Deleted
}
