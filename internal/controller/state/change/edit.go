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
	IfTaken *model.Time `cbor:"255,keyasint,omitzero"`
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
	RecoverVM  *model.VMRef `cbor:"1340,keyasint,omitempty"`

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

	AddRange    *policy.Prefix `cbor:"1320,keyasint,omitzero"`
	RemoveRange *policy.Prefix `cbor:"1321,keyasint,omitzero"`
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

// traits are what the rest of the state must know of a kind of edit.
type traits uint16

const (
	inScope  traits = 1 << iota // a token that is limited to some groups may make it
	forcible                    // it may have Force

	// At most one of these says what it adds to Made, and so what its EditResult has.
	newGroup
	newRule
	newVMs
	handledVM
	newFloating
	blockCounts
	listCounts
)

// ofVM is for a kind that is of a VM or of the whole tenant.
func ofVM(is bool) traits {
	if is {
		return handledVM
	}
	return 0
}

// kinds is the one table of the kinds of edit.
func (e *Edit) kinds() (k kindsSet) {
	k.offer(e.CreateGroup != nil, e.CreateGroup, newGroup)
	k.offer(e.UpdateGroup != nil, e.UpdateGroup, inScope)
	k.offer(e.DeleteGroup != nil, (*deleteGroupEdit)(e.DeleteGroup), 0)
	k.offer(e.AddRule != nil, e.AddRule, inScope|newRule)
	k.offer(e.RemoveRule != nil, e.RemoveRule, inScope)
	k.offer(e.SetRules != nil, e.SetRules, inScope)
	k.offer(e.PutRuleSet != nil, e.PutRuleSet, inScope)
	k.offer(e.DeleteRuleSet != nil, e.DeleteRuleSet, inScope)
	k.offer(e.AddMember != nil, (*addMemberEdit)(e.AddMember), inScope)
	k.offer(e.RemoveMember != nil, (*removeMemberEdit)(e.RemoveMember), inScope)
	k.offer(e.CreateVM != nil, e.CreateVM, inScope|newVMs)
	k.offer(e.UpdateVM != nil, e.UpdateVM, inScope)
	k.offer(e.StartVM != nil, (*startVMEdit)(e.StartVM), inScope|handledVM)
	k.offer(e.StopVM != nil, (*stopVMEdit)(e.StopVM), inScope|forcible|handledVM)
	k.offer(e.RebootVM != nil, (*rebootVMEdit)(e.RebootVM), inScope|forcible|handledVM)
	k.offer(e.RescueVM != nil, e.RescueVM, inScope|forcible|handledVM)
	k.offer(e.UnrescueVM != nil, (*unrescueVMEdit)(e.UnrescueVM), inScope|forcible|handledVM)
	k.offer(e.MoveVM != nil, e.MoveVM, handledVM)
	k.offer(e.LimitVM != nil, e.LimitVM, 0)
	k.offer(e.DeleteVM != nil, (*deleteVMEdit)(e.DeleteVM), inScope)
	k.offer(e.ResetDisk != nil, (*resetDiskEdit)(e.ResetDisk), inScope|handledVM)
	k.offer(e.ImportDisk != nil, e.ImportDisk, inScope|handledVM)
	k.offer(e.RecoverVM != nil, (*recoverVMEdit)(e.RecoverVM), inScope|handledVM)
	k.offer(e.AddBlocks != nil, addBlocksEdit{e.AddBlocks}, blockCounts)
	k.offer(e.RemoveBlocks != nil, removeBlocksEdit{e.RemoveBlocks}, blockCounts)
	k.offer(e.SetBlocks != nil, setBlocksEdit{e.SetBlocks}, blockCounts)
	k.offer(e.PutList != nil, e.PutList, listCounts)
	k.offer(e.DeleteList != nil, e.DeleteList, 0)
	k.offer(e.AddRange != nil, (*addRangeEdit)(e.AddRange), 0)
	k.offer(e.RemoveRange != nil, (*removeRangeEdit)(e.RemoveRange), 0)
	k.offer(e.Cut != nil, e.Cut, ofVM(e.Cut != nil && e.Cut.VM != nil))
	k.offer(e.Lift != nil, e.Lift, ofVM(e.Lift != nil && e.Lift.VM != nil))
	k.offer(e.SuspendTenant != nil, e.SuspendTenant, forcible)
	k.offer(e.ResumeTenant != nil, e.ResumeTenant, 0)
	k.offer(e.Take != nil, e.Take, newFloating)
	k.offer(e.Attach != nil, e.Attach, 0)
	k.offer(e.Detach != nil, (*detachEdit)(e.Detach), 0)
	k.offer(e.Release != nil, (*releaseEdit)(e.Release), 0)
	return k
}

// kind returns the one thing that the edit does.
func (e *Edit) kind() (editKind, *model.Error) {
	k := e.kinds()
	if e.Force && k.traits&forcible == 0 {
		return nil, model.Refuse(model.CodeInvalid, "force", "only a stop or a reboot can be forced")
	}
	if k.count != 1 {
		return nil, model.Refuse(model.CodeInvalid, "", "an edit must do one thing, and this does %d", k.count)
	}
	return k.last, nil
}

type kindsSet struct {
	last   editKind
	traits traits
	count  int
}

func (k *kindsSet) offer(isSet bool, kind editKind, t traits) {
	if isSet {
		k.last, k.traits, k.count = kind, k.traits|t, k.count+1
	}
}

// InScope reports whether a token that is limited to some groups may make this kind of edit. The change's effect is judged too.
func (e *Edit) InScope() bool { return e.kinds().traits&inScope != 0 }

// Check makes the checks that need no state.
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
