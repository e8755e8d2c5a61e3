package change

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Editor turns a change into a draft.
type Editor struct {
	*Draft
	// Sweep is nil unless the draft takes a step of one.
	Sweep    *model.PowerSweep
	Tenant   *store.TenantEntry
	Operator bool
	scope    model.Scope
	// The names that the change has taken, and with a zero id those that it has given up.
	groupNames         map[string]id.Group
	vmNames            map[string]id.VM
	deleted            []deletedPeer
	steps              int // see checkSteps
	rulesRead          int
	rulesMerged        int             // see editSets
	whole              bool            // see Change.WholePolicy
	ifVersion          id.Version      // of the edit in hand
	ifTaken            *model.Time     // likewise
	ifQuarantine       *SeenQuarantine // likewise
	force, unseen      bool            // likewise
	removedDescription string          // of the last rule that an edit removed
	removedExpiry      model.Deadline  // likewise
	Made               model.Made

	// blocks has every set's block of the flows that the edits have touched. MayLift says that one of them may ask for a lift that is already made.
	blocks     map[policy.Block][]*model.Block
	blocksPut  map[model.RuleSetID]map[policy.Block]bool // see flowsOfSet
	blocksRead int
	MayLift    bool

	Quarantines []model.Quarantine // the tenant's, as the edits have left them
	Floating    overlay[policy.Addr, model.Floating]
	attached    map[policy.Addr]id.VM
	Released    []policy.Addr
	Forsaken    []policy.Addr // doubted ones that are to return to no VM
	Pools       []model.Pool  // a copy, once a floating address has been drawn
}

func mismatch(what string, now, expected id.Version) *model.Error {
	return model.Refuse(model.CodeVersionMismatch, "", "%s is at version %d, not %d; read it again and redo the change", what, now, expected)
}

// groupID finds one of the tenant's groups as the edits so far have left it. It reads no rule.
func (ed *Editor) groupID(field string, ref model.GroupRef) (id.Group, *model.Error) {
	key := ref.ID
	if key == 0 {
		key = lookUp(ed.groupNames, ed.Tenant.GroupNames(), ref.Name)
	}
	if i, touched := ed.Groups.find(key); touched && ed.Groups.Diffs[i].After != nil || !touched && ed.Tenant.PackedGroup(key) != nil {
		return key, nil
	}
	return 0, model.Missing(field, "group", ref.ID, ref.Name)
}

// group is the draft's copy of one of the tenant's groups, or else the stored one. It is nil if there is none.
func (ed *Editor) group(key id.Group) *model.Group { return ed.Groups.get(key, ed.Tenant.Group) }

// vm is group for a VM.
func (ed *Editor) vm(key id.VM) *model.VM { return ed.VMs.get(key, ed.Tenant.VM) }

// EditGroup returns the draft's copy of the group that the edit in hand is about.
func (ed *Editor) EditGroup(ref model.GroupRef) (*model.Group, *model.Error) {
	key, err := ed.groupID("group", ref)
	if err != nil {
		return nil, err
	}
	g := ed.group(key)
	if ed.ifVersion != 0 && ed.ifVersion != g.Version {
		return nil, mismatch("group "+g.Name, g.Version, ed.ifVersion)
	}
	edited := ed.Groups.Edit(g.ID, g)
	if edited != g {
		// Copied once, with room for one more, so that a long change edits them in place.
		edited.Rules = append(make([]policy.Rule, 0, len(g.Rules)+1), g.Rules...)
		edited.RuleDescriptions = slices.Clone(g.RuleDescriptions)
		edited.SetTable, edited.Ends = g.SetTable.Clone(), slices.Clone(g.Ends)
	}
	return edited, nil
}

func (ed *Editor) groupSet(refs []model.GroupRef) ([]id.Group, *model.Error) {
	var groups []id.Group
	for i, ref := range refs {
		g, err := ed.groupID("", ref)
		if err != nil {
			err.Field = fmt.Sprintf("groups[%d]", i)
			return nil, err
		}
		groups = append(groups, g)
	}
	return model.SortedSet(groups), nil
}

// editVM is EditGroup for a VM.
func (ed *Editor) editVM(ref model.VMRef) (*model.VM, *model.Error) {
	key := ref.ID
	if key == 0 {
		key = lookUp(ed.vmNames, ed.Tenant.VMNames(), ref.Name)
	}
	v := ed.vm(key)
	if v == nil {
		return nil, model.Missing("vm", "VM", ref.ID, ref.Name)
	}
	if ed.ifVersion != 0 && ed.ifVersion != v.Version {
		return nil, mismatch("VM "+v.Name, v.Version, ed.ifVersion)
	}
	return ed.VMs.Edit(v.ID, v), nil
}

// handleVM is editVM for an edit whose result names the VM.
func (ed *Editor) handleVM(ref model.VMRef) (*model.VM, *model.Error) {
	v, err := ed.editVM(ref)
	if err == nil {
		ed.Ask(v)
		ed.Made.Handled = append(ed.Made.Handled, v.ID)
	}
	return v, err
}

// editVMOrAddress is editVM for a name that may be an address, as the VM had it before the change.
func (ed *Editor) editVMOrAddress(ref model.VMRef) (*model.VM, *model.Error) {
	a := model.ParseAddr(ref.Name)
	if a == 0 {
		return ed.editVM(ref)
	}
	switch holders := ed.base.HoldersIn(ed.Tenant.ID, a); len(holders) {
	case 0:
		return nil, model.Refuse(model.CodeNotFound, "vm", "no VM of tenant %s has the address %s", ed.Tenant.Name, a)
	case 1:
		return ed.editVM(model.VMRef{ID: holders[0].ID})
	default:
		return nil, model.Refuse(model.CodeConflict, "vm", "%s can mean VM %s, which has it in a range, or VM %s, which has it from a pool: give the VM's name or id", a, holders[0].Name, holders[1].Name)
	}
}

func lookUp[ID id.Group | id.VM](edited map[string]ID, stored store.Names[ID], name string) ID {
	name = fold.Text(name)
	key, ok := edited[name]
	if !ok {
		key = stored.Get(name)
	}
	return key
}

// takeName passes an object from one name to another. The empty name stands for not existing.
func takeName[ID id.Group | id.VM](edited *map[string]ID, stored store.Names[ID], kind string, key ID, was, now string) *model.Error {
	if holder := lookUp(*edited, stored, now); holder != 0 && holder != key {
		return model.Refuse(model.CodeNameTaken, "name", "there is a %s called %s already", kind, now)
	}
	if *edited == nil {
		*edited = map[string]ID{}
	}
	(*edited)[fold.Text(was)] = 0
	if now != "" {
		(*edited)[fold.Text(now)] = key
	}
	return nil
}

func (ed *Editor) nameGroup(g *model.Group, name string) *model.Error {
	was := g.Name
	g.Name = name
	return takeName(&ed.groupNames, ed.Tenant.GroupNames(), "group", g.ID, was, name)
}

func (ed *Editor) nameVM(v *model.VM, name string) *model.Error {
	if err := ed.checkNotOperators(name); err != nil {
		return err
	}
	was := v.Name
	v.Name = name
	return takeName(&ed.vmNames, ed.Tenant.VMNames(), "VM", v.ID, was, name)
}
