package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Change is a list of edits to one tenant that apply in order, all or none.
// Only their net effect reaches the hosts.
type Change struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	Edits  []Edit    `cbor:"2,keyasint"`
	// IfPolicy, unless zero, must equal the tenant's PolicyVersion.
	IfPolicy id.Version `cbor:"3,keyasint,omitempty"`
	// IgnoreMembers lets IfPolicy hold for as long as no group or rule has changed since.
	IgnoreMembers bool `cbor:"80,keyasint,omitempty"`
	// WholePolicy lifts MaxEdits and MaxRulesPerChange, for a policy file whose size the submitter has held to the quota.
	WholePolicy bool `cbor:"4,keyasint,omitempty"`
	// BoundText holds the change to the quota of text. Those logged before 0.3.0 lack it, and must apply as they did.
	BoundText bool `cbor:"5,keyasint,omitempty"`
}

// Size counts its edits, and the rules within them.
func (c *Change) Size() int {
	n := len(c.Edits)
	for i := range c.Edits {
		switch e := &c.Edits[i]; {
		case e.CreateGroup != nil:
			n += len(e.CreateGroup.Rules)
		case e.SetRules != nil:
			n += len(e.SetRules.Rules)
		}
	}
	return n
}

// GroupRef names a group by id or, if the id is zero, by the name that it has
// at that point of the change.
type GroupRef struct {
	ID   id.Group `cbor:"1,keyasint,omitempty"`
	Name string   `cbor:"2,keyasint,omitempty"`
}

// VMRef names a VM as GroupRef names a group.
type VMRef struct {
	ID   id.VM  `cbor:"1,keyasint,omitempty"`
	Name string `cbor:"2,keyasint,omitempty"`
}

// Edit is one step of a change. Exactly one of the fields from CreateGroup on is set.
type Edit struct {
	// IfVersion, unless zero, must equal the Version that the edited group (for
	// group and rule edits) or VM (for VM and member edits) had before the change.
	IfVersion id.Version `cbor:"1,keyasint,omitempty"`
	// IfTaken, if set, must be when the edited floating address was taken.
	IfTaken *Time `cbor:"255,keyasint,omitzero"`

	CreateGroup  *CreateGroup `cbor:"2,keyasint,omitempty"`
	UpdateGroup  *UpdateGroup `cbor:"3,keyasint,omitempty"`
	DeleteGroup  *GroupRef    `cbor:"4,keyasint,omitempty"`
	AddRule      *AddRule     `cbor:"5,keyasint,omitempty"`
	RemoveRule   *RemoveRule  `cbor:"6,keyasint,omitempty"`
	SetRules     *SetRules    `cbor:"7,keyasint,omitempty"`
	AddMember    *Member      `cbor:"8,keyasint,omitempty"`
	RemoveMember *Member      `cbor:"9,keyasint,omitempty"`
	CreateVM     *CreateVM    `cbor:"10,keyasint,omitempty"`
	UpdateVM     *UpdateVM    `cbor:"11,keyasint,omitempty"`
	StartVM      *VMRef       `cbor:"12,keyasint,omitempty"`
	StopVM       *VMRef       `cbor:"13,keyasint,omitempty"`
	RebootVM     *VMRef       `cbor:"14,keyasint,omitempty"`
	MoveVM       *MoveVM      `cbor:"15,keyasint,omitempty"`
	DeleteVM     *VMRef       `cbor:"16,keyasint,omitempty"`

	Cut     *Cut         `cbor:"17,keyasint,omitzero"`
	Lift    *Lift        `cbor:"18,keyasint,omitzero"`
	Take    *Take        `cbor:"19,keyasint,omitzero"`
	Attach  *Attach      `cbor:"20,keyasint,omitzero"`
	Detach  *policy.Addr `cbor:"21,keyasint,omitzero"`
	Release *policy.Addr `cbor:"22,keyasint,omitzero"`
}

func (e Edit) checksMembersGroup() bool {
	m := cmp.Or(e.AddMember, e.RemoveMember)
	return m != nil && m.IfGroup != 0
}

func (e Edit) keepsDescription() bool { return e.AddRule != nil && e.AddRule.KeepDescription }

func (e Edit) checksTaken() bool { return e.IfTaken != nil }

func (e Edit) setsOwner() bool { return e.SetRules != nil && e.SetRules.Owner != nil }

// RuleSpec is a rule whose peer group may still be a name.
type RuleSpec struct {
	Rule policy.Rule `cbor:"1,keyasint"`
	// PeerName, if set, is looked up and becomes the rule's peer group.
	PeerName string `cbor:"2,keyasint,omitempty"`
	// Description, if nil, lets AddRule keep the one that the rule has.
	Description *string `cbor:"3,keyasint,omitzero"`
}

// CreateGroup makes a group. Its rules may name the group itself.
type CreateGroup struct {
	Name        string     `cbor:"1,keyasint"`
	Description string     `cbor:"2,keyasint,omitempty"`
	Rules       []RuleSpec `cbor:"3,keyasint,omitempty"`
}

// UpdateGroup sets the fields that are not nil.
type UpdateGroup struct {
	Group       GroupRef `cbor:"1,keyasint"`
	Name        *string  `cbor:"2,keyasint,omitzero"`
	Description *string  `cbor:"3,keyasint,omitzero"`
}

// AddRule adds a rule, unless the group has it.
type AddRule struct {
	Group GroupRef `cbor:"1,keyasint"`
	Rule  RuleSpec `cbor:"2,keyasint"`
	// KeepDescription gives a Rule that has none the description of the rule that the change last removed.
	KeepDescription bool `cbor:"80,keyasint,omitempty"`
}

// RemoveRule removes a rule by id or, if Rule is set, by content. The group must have it.
type RemoveRule struct {
	Group GroupRef  `cbor:"1,keyasint"`
	ID    id.Rule   `cbor:"2,keyasint,omitempty"`
	Rule  *RuleSpec `cbor:"3,keyasint,omitempty"`
}

// SetRules replaces a group's rules. Those that stay are not interrupted.
type SetRules struct {
	Group GroupRef   `cbor:"1,keyasint"`
	Rules []RuleSpec `cbor:"2,keyasint,omitempty"`
	Owner *string    `cbor:"110,keyasint,omitzero"` // nil keeps Group.RulesOwner
}

// Member is a VM's place in a group. Adding one that exists, or removing one
// that does not, changes nothing.
type Member struct {
	Group GroupRef `cbor:"1,keyasint"`
	VM    VMRef    `cbor:"2,keyasint"`
	// IfGroup is Edit.IfVersion for the group.
	IfGroup id.Version `cbor:"80,keyasint,omitempty"`
}

// CreateVM makes one VM, or Count alike.
type CreateVM struct {
	// Name defaults to one made from the id. With a Count above 1 the VMs are
	// called Name-1, Name-2 and so on.
	Name   string            `cbor:"1,keyasint,omitempty"`
	Count  int               `cbor:"2,keyasint,omitempty"`
	Size   Size              `cbor:"3,keyasint,omitzero"` // a zero field takes DefaultSize's
	Labels map[string]string `cbor:"4,keyasint,omitempty"`
	// With no Groups the VM joins the default group, unless NoGroups is set.
	Groups   []GroupRef `cbor:"5,keyasint,omitempty"`
	NoGroups bool       `cbor:"6,keyasint,omitempty"`
	Image    string     `cbor:"7,keyasint,omitempty"`
	SSHKeys  []string   `cbor:"8,keyasint,omitempty"`
	UserData string     `cbor:"9,keyasint,omitempty"`
	// Host is for operators. The VM waits for that host even if it is down.
	Host id.Host `cbor:"10,keyasint,omitempty"`
}

// UpdateVM sets the fields that are not nil. Only a stopped VM can change size.
type UpdateVM struct {
	VM     VMRef              `cbor:"1,keyasint"`
	Name   *string            `cbor:"2,keyasint,omitzero"`
	Labels *map[string]string `cbor:"3,keyasint,omitzero"`
	Groups *[]GroupRef        `cbor:"4,keyasint,omitzero"`
	Size   *Size              `cbor:"5,keyasint,omitzero"`
	// These leave the other labels alone, and apply after Labels. Keys match in any letter case.
	SetLabels    map[string]string `cbor:"6,keyasint,omitempty"`
	RemoveLabels []string          `cbor:"7,keyasint,omitempty"`
}

// MoveVM restarts a VM on another host with its address. It is for operators.
type MoveVM struct {
	VM       VMRef   `cbor:"1,keyasint"`
	Host     id.Host `cbor:"2,keyasint,omitempty"` // zero lets placement choose
	LoseDisk bool    `cbor:"3,keyasint,omitempty"`
}
