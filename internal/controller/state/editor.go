package state

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// editor turns a change into a draft.
type editor struct {
	*draft
	// sweep is nil unless the draft takes a step of one.
	sweep    *PowerSweep
	tenant   *tenant
	operator bool
	scope    Scope
	// The names that the change has taken, and with a zero id those that it has given up.
	groupNames         map[string]id.Group
	vmNames            map[string]id.VM
	deleted            []deletedGroup
	rulesRead          int
	rulesMerged        int             // see editSets
	whole              bool            // see Change.WholePolicy
	ifVersion          id.Version      // of the edit in hand
	ifTaken            *Date           // likewise
	ifQuarantine       *SeenQuarantine // likewise
	force, unseen      bool            // likewise
	removedDescription string          // of the last rule that an edit removed
	removedExpiry      deadline        // likewise
	made               Made

	// blocks has every set's block of the flows that the edits have touched. mayLift says that one of them may ask for a lift that is already made.
	blocks     map[policy.Block][]*Block
	blocksPut  map[RuleSetID]map[policy.Block]bool // see flowsOfSet
	blocksRead int
	mayLift    bool

	quarantines []Quarantine // the tenant's, as the edits have left them
	floating    overlay[policy.Addr, Floating]
	attached    map[policy.Addr]id.VM
	released    []policy.Addr
	forsaken    []policy.Addr // doubted ones that are to return to no VM
	pools       []Pool        // a copy, once a floating address has been drawn
}

func mismatch(what string, now, expected id.Version) *Error {
	return refuse(CodeVersionMismatch, "", "%s is at version %d, not %d; read it again and redo the change", what, now, expected)
}

// group finds one of the tenant's groups as the edits so far have left it.
func (ed *editor) group(field string, ref GroupRef) (*Group, *Error) {
	key := ref.ID
	if key == 0 {
		key = lookUp(ed.groupNames, &ed.tenant.groupNames, ref.Name)
	}
	if g := ed.groups.get(key, ed.base.findGroup); g != nil && g.Tenant == ed.tenant.ID {
		return g, nil
	}
	return nil, missing(field, "group", ref.ID, ref.Name)
}

// editGroup returns the draft's copy of the group that the edit in hand is about.
func (ed *editor) editGroup(ref GroupRef) (*Group, *Error) {
	g, err := ed.group("group", ref)
	if err != nil {
		return nil, err
	}
	if ed.ifVersion != 0 && ed.ifVersion != g.Version {
		return nil, mismatch("group "+g.Name, g.Version, ed.ifVersion)
	}
	edited := ed.groups.edit(g.ID, g)
	if edited != g {
		// Copied once, with room for one more, so that a long change edits them in place.
		edited.Rules = append(make([]policy.Rule, 0, len(g.Rules)+1), g.Rules...)
		edited.RuleDescriptions = slices.Clone(g.RuleDescriptions)
		edited.sets, edited.deadlines = g.sets.clone(), slices.Clone(g.deadlines)
	}
	return edited, nil
}

func (ed *editor) groupSet(refs []GroupRef) ([]id.Group, *Error) {
	var groups []id.Group
	for i, ref := range refs {
		g, err := ed.group("", ref)
		if err != nil {
			err.Field = fmt.Sprintf("groups[%d]", i)
			return nil, err
		}
		groups = append(groups, g.ID)
	}
	return sortedSet(groups), nil
}

// editVM is editGroup for a VM.
func (ed *editor) editVM(ref VMRef) (*VM, *Error) {
	key := ref.ID
	if key == 0 {
		key = lookUp(ed.vmNames, &ed.tenant.vmNames, ref.Name)
	}
	v := ed.vms.get(key, ed.base.FindVM)
	if v == nil || v.Tenant != ed.tenant.ID {
		return nil, missing("vm", "VM", ref.ID, ref.Name)
	}
	if ed.ifVersion != 0 && ed.ifVersion != v.Version {
		return nil, mismatch("VM "+v.Name, v.Version, ed.ifVersion)
	}
	return ed.vms.edit(v.ID, v), nil
}

// handleVM is editVM for an edit whose result names the VM.
func (ed *editor) handleVM(ref VMRef) (*VM, *Error) {
	v, err := ed.editVM(ref)
	if err == nil {
		ed.ask(v)
		ed.made.Handled = append(ed.made.Handled, v.ID)
	}
	return v, err
}

// editVMOrAddress is editVM for a name that may be an address, as the VM had it before the change.
func (ed *editor) editVMOrAddress(ref VMRef) (*VM, *Error) {
	a := parseAddr(ref.Name)
	if a == 0 {
		return ed.editVM(ref)
	}
	if v := ed.base.Holder(a); v != nil && v.Tenant == ed.tenant.ID {
		return ed.editVM(VMRef{ID: v.ID})
	}
	return nil, refuse(CodeNotFound, "vm", "no VM of tenant %s has the address %s", ed.tenant.Name, a)
}

// parseAddr gives zero for anything but an IPv4 address.
func parseAddr(text string) policy.Addr {
	a, _ := netip.ParseAddr(strings.TrimSpace(text))
	return policy.AddrFrom(a)
}

func missing[ID id.Group | id.VM | id.Snapshot](field, kind string, key ID, name string) *Error {
	if key != 0 {
		return refuse(CodeNotFound, field, "there is no %s %v", kind, key)
	}
	return refuse(CodeNotFound, field, "there is no %s called %q", kind, shown(name))
}

func lookUp[ID any](edited map[string]ID, stored *cow.Sorted[string, ID], name string) ID {
	name = fold.Text(name)
	key, ok := edited[name]
	if !ok {
		key = stored.Get(name)
	}
	return key
}

// takeName passes an object from one name to another. The empty name stands for not existing.
func takeName[ID id.Group | id.VM](edited *map[string]ID, stored *cow.Sorted[string, ID], kind string, key ID, was, now string) *Error {
	if holder := lookUp(*edited, stored, now); holder != 0 && holder != key {
		return refuse(CodeNameTaken, "name", "there is a %s called %s already", kind, now)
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

func (ed *editor) nameGroup(g *Group, name string) *Error {
	was := g.Name
	g.Name = name
	return takeName(&ed.groupNames, &ed.tenant.groupNames, "group", g.ID, was, name)
}

func (ed *editor) nameVM(v *VM, name string) *Error {
	if err := ed.checkNotOperators(name); err != nil {
		return err
	}
	was := v.Name
	v.Name = name
	return takeName(&ed.vmNames, &ed.tenant.vmNames, "VM", v.ID, was, name)
}
