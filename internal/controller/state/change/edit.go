package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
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
}

// Edit is one step of a change. Exactly one of the fields from CreateGroup on is set.
type Edit struct {
	// IfVersion, unless zero, must equal the Version that the edited group (for
	// group and rule edits), address list or VM (for VM and member edits) had before the change.
	IfVersion id.Version `cbor:"1,keyasint,omitempty"`
	// IfTaken, if set, must be when the edited floating address was taken.
	IfTaken *model.Date `cbor:"255,keyasint,omitzero"`
	// Force has an edit that stops or restarts a VM cut the power, and not ask the guest to shut down.
	Force bool `cbor:"256,keyasint,omitempty"`
	// Unseen says that the submitter of a StartVM has no fresh evidence of the VM, so an old report that it runs does not end the wait.
	Unseen bool `cbor:"257,keyasint,omitempty"`
	// IfQuarantine, if set, describes one that the target of a Lift or a ResumeTenant must have.
	IfQuarantine *SeenQuarantine `cbor:"258,keyasint,omitzero"`

	CreateGroup  *CreateGroup    `cbor:"2,keyasint,omitempty"`
	UpdateGroup  *UpdateGroup    `cbor:"3,keyasint,omitempty"`
	DeleteGroup  *model.GroupRef `cbor:"4,keyasint,omitempty"`
	AddRule      *AddRule        `cbor:"5,keyasint,omitempty"`
	RemoveRule   *RemoveRule     `cbor:"6,keyasint,omitempty"`
	SetRules     *SetRules       `cbor:"7,keyasint,omitempty"`
	AddMember    *Member         `cbor:"8,keyasint,omitempty"`
	RemoveMember *Member         `cbor:"9,keyasint,omitempty"`
	CreateVM     *CreateVM       `cbor:"10,keyasint,omitempty"`
	UpdateVM     *UpdateVM       `cbor:"11,keyasint,omitempty"`
	StartVM      *model.VMRef    `cbor:"12,keyasint,omitempty"`
	StopVM       *model.VMRef    `cbor:"13,keyasint,omitempty"`
	RebootVM     *model.VMRef    `cbor:"14,keyasint,omitempty"`
	MoveVM       *MoveVM         `cbor:"15,keyasint,omitempty"`
	DeleteVM     *model.VMRef    `cbor:"16,keyasint,omitempty"`
	ResetDisk    *model.VMRef    `cbor:"70,keyasint,omitempty"`

	ImportDisk *ImportDisk  `cbor:"75,keyasint,omitempty"`
	RescueVM   *RescueVM    `cbor:"410,keyasint,omitempty"`
	UnrescueVM *model.VMRef `cbor:"411,keyasint,omitempty"`
	LimitVM    *LimitVM     `cbor:"520,keyasint,omitempty"`

	Cut     *Cut         `cbor:"17,keyasint,omitzero"`
	Lift    *Lift        `cbor:"18,keyasint,omitzero"`
	Take    *Take        `cbor:"19,keyasint,omitzero"`
	Attach  *Attach      `cbor:"20,keyasint,omitzero"`
	Detach  *policy.Addr `cbor:"21,keyasint,omitzero"`
	Release *policy.Addr `cbor:"22,keyasint,omitzero"`

	SuspendTenant *SuspendTenant `cbor:"440,keyasint,omitzero"`
	ResumeTenant  *ResumeTenant  `cbor:"441,keyasint,omitzero"`

	PutRuleSet    *PutRuleSet    `cbor:"23,keyasint,omitzero"`
	DeleteRuleSet *DeleteRuleSet `cbor:"24,keyasint,omitzero"`

	AddBlocks    *BlockList `cbor:"465,keyasint,omitzero"`
	RemoveBlocks *BlockList `cbor:"466,keyasint,omitzero"`
	SetBlocks    *BlockList `cbor:"467,keyasint,omitzero"`

	PutList    *PutList    `cbor:"1280,keyasint,omitzero"`
	DeleteList *DeleteList `cbor:"1281,keyasint,omitzero"`
}

// editKind is what each kind of edit provides, in a file of its own.
type editKind interface {
	// check makes the checks that need no state. See Command.Check.
	check() *model.Error
	// weigh adds the edit to its change's Impact.
	weigh(*scale)
	// apply makes the edit in a draft.
	apply(*Editor) *model.Error
}

// kind returns the one thing that the edit does.
func (e *Edit) kind() (editKind, *model.Error) {
	var k kindsSet
	k.offer(e.CreateGroup != nil, e.CreateGroup)
	k.offer(e.UpdateGroup != nil, e.UpdateGroup)
	k.offer(e.DeleteGroup != nil, (*deleteGroupEdit)(e.DeleteGroup))
	k.offer(e.AddRule != nil, e.AddRule)
	k.offer(e.RemoveRule != nil, e.RemoveRule)
	k.offer(e.SetRules != nil, e.SetRules)
	k.offer(e.PutRuleSet != nil, e.PutRuleSet)
	k.offer(e.DeleteRuleSet != nil, e.DeleteRuleSet)
	k.offer(e.AddMember != nil, (*addMemberEdit)(e.AddMember))
	k.offer(e.RemoveMember != nil, (*removeMemberEdit)(e.RemoveMember))
	k.offer(e.CreateVM != nil, e.CreateVM)
	k.offer(e.UpdateVM != nil, e.UpdateVM)
	k.offer(e.StartVM != nil, (*startVMEdit)(e.StartVM))
	k.offer(e.StopVM != nil, (*stopVMEdit)(e.StopVM))
	k.offer(e.RebootVM != nil, (*rebootVMEdit)(e.RebootVM))
	k.offer(e.RescueVM != nil, e.RescueVM)
	k.offer(e.UnrescueVM != nil, (*unrescueVMEdit)(e.UnrescueVM))
	k.offer(e.MoveVM != nil, e.MoveVM)
	k.offer(e.LimitVM != nil, e.LimitVM)
	k.offer(e.DeleteVM != nil, (*deleteVMEdit)(e.DeleteVM))
	k.offer(e.ResetDisk != nil, (*resetDiskEdit)(e.ResetDisk))
	k.offer(e.ImportDisk != nil, e.ImportDisk)
	k.offer(e.AddBlocks != nil, addBlocksEdit{e.AddBlocks})
	k.offer(e.RemoveBlocks != nil, removeBlocksEdit{e.RemoveBlocks})
	k.offer(e.SetBlocks != nil, setBlocksEdit{e.SetBlocks})
	k.offer(e.PutList != nil, e.PutList)
	k.offer(e.DeleteList != nil, e.DeleteList)
	k.offer(e.Cut != nil, e.Cut)
	k.offer(e.Lift != nil, e.Lift)
	k.offer(e.SuspendTenant != nil, e.SuspendTenant)
	k.offer(e.ResumeTenant != nil, e.ResumeTenant)
	k.offer(e.Take != nil, e.Take)
	k.offer(e.Attach != nil, e.Attach)
	k.offer(e.Detach != nil, (*detachEdit)(e.Detach))
	k.offer(e.Release != nil, (*releaseEdit)(e.Release))
	if e.Force && e.SuspendTenant == nil && e.StopVM == nil && e.RebootVM == nil && e.RescueVM == nil && e.UnrescueVM == nil {
		return nil, model.Refuse(model.CodeInvalid, "force", "only a stop or a reboot can be forced")
	}
	if k.count != 1 {
		return nil, model.Refuse(model.CodeInvalid, "", "an edit must do one thing, and this does %d", k.count)
	}
	return k.last, nil
}

type kindsSet struct {
	last  editKind
	count int
}

func (k *kindsSet) offer(isSet bool, kind editKind) {
	if isSet {
		k.last, k.count = kind, k.count+1
	}
}

func (e *Edit) Check() *model.Error {
	kind, err := e.kind()
	if err != nil {
		return err
	}
	return kind.check()
}

func (ed *Editor) apply(e *Edit) *model.Error {
	kind, err := e.kind()
	if err != nil {
		return err
	}
	ed.ifVersion, ed.ifTaken, ed.force, ed.unseen = e.IfVersion, e.IfTaken, e.Force, e.Unseen
	ed.ifQuarantine = e.IfQuarantine
	return kind.apply(ed)
}
