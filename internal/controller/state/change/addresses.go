package change

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (ed *Editor) addressVMs() *model.Error {
	var created []*model.VM
	for _, diff := range ed.VMs.Diffs {
		if diff.Before == nil && diff.After != nil {
			created = append(created, diff.After)
		}
	}
	if len(created) == 0 {
		return nil
	}
	if ed.base.Ledger().Held() {
		return ed.base.HeldRefusal()
	}
	if len(ed.rangesNow()) > 0 || slices.ContainsFunc(created, func(v *model.VM) bool { return v.Addr != 0 }) {
		return ed.addressInRanges(created)
	}
	var next []policy.Addr
	withheld, resting := ed.base.MachinesInPools(), 0
	for a := range ed.base.FreeAddrs() {
		if rests := ed.base.RestsFromVMs(a, ed.at); rests || withheld[a] != "" {
			ed.Passed, resting = append(ed.Passed, a), resting+model.CountTrue(rests)
		} else if next = append(next, a); len(next) == len(created) {
			break
		}
	}
	if len(next) < len(created) && resting > 0 {
		return model.Refuse(model.CodePoolDry, "", "not enough addresses: %d needed, %d free, and %d resting, since outsiders may still send to their last holders; "+
			"try again later, or have the operator add a pool", len(created), len(next), resting)
	}
	if len(next) < len(created) {
		counts := ed.base.Counts()
		return model.Refuse(model.CodePoolDry, "",
			"not enough addresses: %d needed, %d free, %d waiting for hosts to clear them for reuse, and %d in pools that hosts have yet to learn; "+
				"try again shortly, or have the operator add a pool",
			len(created), len(next), counts.AddressesWaiting, counts.AddressesFree-len(next)-len(ed.Passed))
	}
	for i, v := range created {
		v.Addr = next[i]
	}
	ed.Claimed = len(next) + len(ed.Passed)
	return nil
}

// holder returns the draft's copy of the VM that has one of the tenant's floating addresses, or nil.
func (ed *Editor) holder(a policy.Addr) (*model.VM, *model.Error) {
	if f := ed.Floating.get(a, ed.base.FindFloating); f == nil || f.Tenant != ed.Tenant.ID {
		return nil, model.Refuse(model.CodeNotFound, "address", "the tenant has no floating address %s", a)
	} else if ed.ifTaken != nil && !ed.began(f.Taken, *ed.ifTaken) {
		return nil, model.Refuse(model.CodeNotFound, "address", "floating address %s has been released, and taken again", a)
	}
	if v := ed.vm(cmp.Or(ed.attached[a], ed.base.HolderID(ed.Tenant.ID, a))); v != nil && v.Floating == a {
		return ed.VMs.Edit(v.ID, v), nil
	}
	return nil, nil
}
