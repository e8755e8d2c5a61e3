package change

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// UpdateVM sets the fields that are not nil. A new size restarts a VM that is to run, and leaves any other off.
type UpdateVM struct {
	VM     model.VMRef        `cbor:"1,keyasint"`
	Name   *string            `cbor:"2,keyasint,omitzero"`
	Labels *map[string]string `cbor:"3,keyasint,omitzero"`
	Groups *[]model.GroupRef  `cbor:"4,keyasint,omitzero"`
	Size   *model.Size        `cbor:"5,keyasint,omitzero"`
	// DiskMiB, unless zero, grows the disk. That needs no restart.
	DiskMiB int `cbor:"70,keyasint,omitempty"`
	// Zone and Spread move nothing, so they are refused unless the VM's host suits them. Their zero values free it.
	Zone   *string       `cbor:"840,keyasint,omitzero"`
	Spread *model.Spread `cbor:"841,keyasint,omitzero"`
	// These leave the other labels alone, and apply after Labels. Keys match in any letter case.
	SetLabels    map[string]string `cbor:"6,keyasint,omitempty"`
	RemoveLabels []string          `cbor:"7,keyasint,omitempty"`

	Safeguards *SafeguardsPatch `cbor:"1340,keyasint,omitzero"`
}

func (u *UpdateVM) check() *model.Error {
	err := cmp.Or(u.VM.Check(), checkName(u.Name), u.checkRelabel(), u.Safeguards.check())
	if u.Labels != nil {
		err = cmp.Or(err, checkLabels(*u.Labels))
	}
	if u.Groups != nil {
		err = cmp.Or(err, checkGroups(*u.Groups))
	}
	if u.Zone != nil {
		err = cmp.Or(err, model.Refusal(model.CleanZone(*u.Zone)))
	}
	if u.Spread != nil {
		err = cmp.Or(err, model.Refusal(cleanSpread(*u.Spread)))
	}
	return err
}

func (u *UpdateVM) checkRelabel() *model.Error {
	if slices.ContainsFunc(u.RemoveLabels, model.TooLong) {
		return model.Refuse(model.CodeInvalid, "remove_labels", "a label's key has at most %d characters", model.MaxNameLength)
	}
	return checkLabels(u.SetLabels)
}

func (u *UpdateVM) weigh(s *scale) {
	if u.Name != nil && s.state != nil {
		s.renames(cmp.Or(s.state.VM(s.change.Tenant, u.VM), &store.NoVM).Name, *u.Name)
	}
	if u.Groups == nil {
		return
	}
	s.carries(*u.Groups...)
	s.carriesGroupsOf(&u.VM)
	s.Revokes, s.Asks = true, s.Asks || len(*u.Groups) > 0
	if s.state == nil || !hasGroups(s.state, s.change.Tenant, u) {
		s.Grants = true
	}
}

func (u *UpdateVM) apply(ed *Editor) *model.Error {
	v, err := ed.editVM(u.VM)
	if err != nil {
		return err
	}
	if u.Name != nil && *u.Name != v.Name {
		name, err := cleanEndName(*u.Name, id.ParseVM)
		if err != nil {
			return err
		}
		if err := ed.nameVM(v, name); err != nil {
			return err
		}
	}
	if u.Labels != nil || len(u.SetLabels)+len(u.RemoveLabels) > 0 {
		if v.Labels, err = u.relabel(v.Labels); err != nil {
			return err
		}
	}
	if u.Groups != nil {
		if v.Groups, err = ed.groupSet(*u.Groups); err != nil {
			return err
		}
	}
	if u.Zone != nil {
		if v.Zone, err = ed.base.KnownZone(*u.Zone); err != nil {
			return err
		}
	}
	if u.Spread != nil {
		if v.Spread, err = cleanSpread(*u.Spread); err != nil {
			return err
		}
	}
	if err := ed.safeguard(v, u.Safeguards); err != nil {
		return err
	}
	if u.DiskMiB != 0 {
		if err := ed.growDisk(v, u.DiskMiB); err != nil {
			return err
		}
	}
	if u.Size != nil && u.Size.Or(v.Size) != v.Size {
		if err := ed.restartResized(v); err != nil {
			return err
		}
		v.Size = u.Size.Or(v.Size)
		ed.holdFormerSize(v)
	} else if u.Size != nil {
		return cmp.Or(v.Size.Check(), ed.awaitRestart(v))
	}
	return v.Size.Check()
}

func (ed *Editor) restartResized(v *model.VM) *model.Error {
	switch {
	case v.Transfer.To != 0:
		return store.InTransfer(v)
	case v.Stopped:
		return nil
	}
	ed.Ask(v)
	force := v.Force && v.Boot != cmp.Or(ed.Tenant.VM(v.ID), v).Boot // as an earlier edit of this change asked
	v.Restart()
	v.Force = force
	return ed.checkRoomToAsk(v)
}

// awaitRestart is for a size that a guest has for certain only once it runs as it is wanted.
func (ed *Editor) awaitRestart(v *model.VM) *model.Error {
	if v.Stopped || v.Obeyed() || !v.MayRun() {
		return nil
	}
	ed.Ask(v)
	return ed.checkRoomToAsk(v)
}

// holdFormerSize keeps a guest's room from being given to another while it may still run, and has it billed for the size that it has.
func (ed *Editor) holdFormerSize(v *model.VM) {
	v.Held = model.Size{}
	was := ed.Tenant.VM(v.ID)
	mayRun := was != nil && was.Host == v.Host && (!was.Stopped || !was.IsOff())
	if mayRun && (!was.Taken().Within(v.Size) || was.MayRun()) {
		v.Held = was.Taken()
		if was.Reported == vm.Ignored { // No guest has had the size in between.
			v.Held = cmp.Or(was.Held, was.Size)
		}
	}
}

// relabel returns the labels after the update, and does not alter those that it is given.
func (u *UpdateVM) relabel(old map[string]string) (map[string]string, *model.Error) {
	if u.Labels != nil {
		old = *u.Labels
	}
	dropped := map[string]bool{}
	for _, key := range slices.AppendSeq(slices.Clone(u.RemoveLabels), maps.Keys(u.SetLabels)) {
		dropped[fold.Text(key)] = true
	}
	labels := map[string]string{}
	for key, value := range old {
		if !dropped[fold.Text(key)] {
			labels[key] = value
		}
	}
	maps.Copy(labels, u.SetLabels)
	return cleanLabels(labels)
}

func hasGroups(s *store.View, t id.Tenant, update *UpdateVM) bool {
	v := s.VM(t, update.VM)
	return v != nil && !slices.ContainsFunc(*update.Groups, func(ref model.GroupRef) bool {
		return !slices.Contains(v.Groups, s.TenantOrNone(t).GroupID(ref))
	})
}
