package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// createVMs leaves hosts and addresses to the end of the change, when it is known which VMs remain.
func (ed *editor) createVMs(c *CreateVM) *Error {
	if c.Count < 0 || c.Count > MaxVMsPerChange || len(ed.made.VMs)+max(c.Count, 1) > MaxVMsPerChange {
		return refuse(CodeInvalid, "count", "one change can create from 1 to %d VMs", MaxVMsPerChange)
	}
	model, err := ed.modelVM(c)
	if err != nil {
		return err
	}
	for n := range max(c.Count, 1) {
		v := *model
		v.ID = issue(ed.base, &ed.issued.VMs, id.VMBits, func(v id.VM) bool { return ed.base.FindVM(v) != nil })
		name := strings.TrimSpace(c.Name)
		if name == "" {
			name = v.ID.String()
		} else {
			if c.Count > 1 {
				name += "-" + strconv.Itoa(n+1)
			}
			if name, err = cleanEndName(name, id.ParseVM); err != nil {
				return err
			}
		}
		if err := ed.nameVM(&v, name); err != nil {
			return err
		}
		ed.ask(&v)
		ed.vms.add(v.ID, Diff[VM]{After: &v})
		ed.made.VMs = append(ed.made.VMs, v.ID)
	}
	return nil
}

// modelVM returns all that the new VMs have in common.
func (ed *editor) modelVM(c *CreateVM) (v *VM, err *Error) {
	v = &VM{
		Tenant: ed.tenant.ID, Created: ed.at, Boot: 1, Placed: ed.version, Host: c.Host, Pinned: c.Host != 0,
		Size: c.Size.or(DefaultSize()),
	}
	if c.Host != 0 && !ed.operator {
		return nil, refuse(CodeForbidden, "host", "only an operator can choose a VM's host")
	}
	if v.UserData, err = cleanUserData(c.UserData); err != nil {
		return nil, err
	}
	if c.Image != "" {
		image := ed.base.Image(c.Image)
		if image == nil {
			return nil, noImage(c.Image)
		}
		v.Image = image.Name
	}
	if v.Labels, err = cleanLabels(c.Labels); err != nil {
		return nil, err
	}
	if v.SSHKeys, err = cleanSSHKeys(c.SSHKeys); err != nil {
		return nil, err
	}
	if v.Groups, err = ed.groupSet(c.Groups); err != nil {
		return nil, err
	}
	if len(v.Groups) == 0 && !c.NoGroups {
		v.Groups = []id.Group{ed.tenant.DefaultGroup}
	}
	return v, v.Size.check()
}

func (a Size) or(b Size) Size { return Size{cmp.Or(a.CPUs, b.CPUs), cmp.Or(a.MemoryMiB, b.MemoryMiB)} }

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

func (ed *editor) updateVM(u *UpdateVM) *Error {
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
	if u.Size != nil && u.Size.or(v.Size) != v.Size {
		if !v.Stopped {
			return refuse(CodeConflict, "size", "VM %s must be stopped before its size can change", v.Name)
		}
		v.Size = u.Size.or(v.Size)
	}
	return v.Size.check()
}

// relabel returns the labels after the update, and does not alter those that it is given.
func (u *UpdateVM) relabel(old map[string]string) (map[string]string, *Error) {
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

// handleVM is editVM for an edit whose result names the VM.
func (ed *editor) handleVM(ref VMRef) (*VM, *Error) {
	v, err := ed.editVM(ref)
	if err == nil {
		ed.ask(v)
		ed.made.Handled = append(ed.made.Handled, v.ID)
	}
	return v, err
}

func (ed *editor) startVM(ref VMRef) *Error {
	v, err := ed.handleVM(ref)
	if err != nil {
		return err
	}
	if v.Stopped || (v.Reported != 0 && v.Reported != vm.Running) {
		v.Stopped = false
		v.restart()
	}
	return nil
}

func (ed *editor) stopVM(ref VMRef) *Error {
	v, err := ed.handleVM(ref)
	if err != nil {
		return err
	}
	if !v.Stopped {
		v.Stopped = true
		v.restart()
	}
	return nil
}

func (ed *editor) rebootVM(ref VMRef) *Error {
	v, err := ed.handleVM(ref)
	if err != nil {
		return err
	}
	if v.Stopped {
		return refuse(CodeConflict, "vm", "VM %s is stopped; start it instead", v.Name)
	}
	v.restart()
	return nil
}

func (ed *editor) moveVM(m *MoveVM) *Error {
	if !ed.operator {
		return refuse(CodeForbidden, "", "only an operator can move a VM")
	}
	v, err := ed.handleVM(m.VM)
	if err != nil {
		return err
	}
	if m.Host != 0 && m.Host == v.Host {
		return nil
	}
	if v.Image != "" && !m.LoseDisk {
		return wouldLoseDisks([]string{v.Name})
	}
	ed.move(v, m.Host, m.Host != 0)
	return nil
}

func wouldLoseDisks(names []string) *Error {
	return refuse(CodeWouldLoseDisks, "lose_disks",
		"disks are local, so these VMs would start again from their images: %s; say that their disks may be lost to go ahead",
		strings.Join(names, ", "))
}

func (ed *editor) deleteVM(ref VMRef) *Error {
	v, err := ed.editVM(ref)
	if err != nil {
		return err
	}
	ed.vms.remove(v.ID, v)
	return ed.nameVM(v, "")
}
