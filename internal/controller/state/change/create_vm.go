package change

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// CreateVM makes one VM, or Count alike.
type CreateVM struct {
	// Name defaults to one made from the id. With a Count above 1 the VMs are
	// called Name-1, Name-2 and so on.
	Name   string            `cbor:"1,keyasint,omitempty"`
	Count  int               `cbor:"2,keyasint,omitempty"`
	Size   model.Size        `cbor:"3,keyasint,omitzero"` // a zero field takes DefaultSize's
	Labels map[string]string `cbor:"4,keyasint,omitempty"`
	// With no Groups the VM joins the default group, unless NoGroups is set.
	Groups   []model.GroupRef `cbor:"5,keyasint,omitempty"`
	NoGroups bool             `cbor:"6,keyasint,omitempty"`
	Image    string           `cbor:"7,keyasint,omitempty"`
	SSHKeys  []string         `cbor:"8,keyasint,omitempty"`
	UserData string           `cbor:"9,keyasint,omitempty"`
	// Snapshot takes the place of Image.
	Snapshot model.SnapshotRef `cbor:"420,keyasint,omitzero"`
	// DiskMiB is zero for a disk of its image's size.
	DiskMiB int `cbor:"70,keyasint,omitempty"`
	// An empty Zone lets the VM go to any.
	Zone   string       `cbor:"840,keyasint,omitempty"`
	Spread model.Spread `cbor:"841,keyasint,omitzero"`
	// Host is for operators. The VM waits for that host even if it is down.
	Host id.Host `cbor:"10,keyasint,omitempty"`
	// Addr, unless zero, is the address in one of the tenant's ranges that it is to have.
	Addr policy.Addr `cbor:"1320,keyasint,omitempty"`

	Safeguards *SafeguardsPatch `cbor:"1340,keyasint,omitzero"`
}

func (c *CreateVM) check() *model.Error {
	if strings.TrimSpace(c.Name) != "" {
		if err := checkName(&c.Name); err != nil {
			return err
		}
	}
	if model.TooLong(c.Image) {
		return NoImage(c.Image)
	}
	if c.Image != "" && c.Snapshot != (model.SnapshotRef{}) {
		return model.Refuse(model.CodeInvalid, "image", "a snapshot holds the whole disk, so give an image or a snapshot, and not both")
	}
	if c.Addr != 0 && c.Count > 1 {
		return model.Refuse(model.CodeInvalid, "address", "only one VM can have the address %s, so give an address or a count, and not both", c.Addr)
	}
	return cmp.Or(c.Snapshot.Check(), c.Safeguards.check(), model.Refusal(cleanUserData(c.UserData)), checkLabels(c.Labels), model.Refusal(cleanSSHKeys(c.SSHKeys)),
		checkGroups(c.Groups), c.Size.Or(model.DefaultSize()).Check(), model.Refusal(model.CleanZone(c.Zone)), model.Refusal(cleanSpread(c.Spread)))
}

func (c *CreateVM) weigh(s *scale) {
	s.carries(c.Groups...)
	s.Grants = true
	vms := min(max(c.Count, 1), model.MaxVMsPerChange)
	if c.Addr == 0 {
		s.searchesRanges(vms)
	}
	s.NewVMs += max(c.Count, 1)
	s.list(vms - 1)
	s.indexes(vms)
}

// apply leaves hosts and addresses to the end of the change, when it is known which VMs remain.
func (c *CreateVM) apply(ed *Editor) *model.Error {
	if c.Count < 0 || c.Count > model.MaxVMsPerChange || len(ed.Made.VMs)+max(c.Count, 1) > model.MaxVMsPerChange {
		return model.Refuse(model.CodeInvalid, "count", "one change can create from 1 to %d VMs", model.MaxVMsPerChange)
	}
	pattern, err := ed.modelVM(c)
	if err != nil {
		return err
	}
	for n := range max(c.Count, 1) {
		v := *pattern
		v.ID = Issue(ed.base, &ed.Issued.VMs, id.VMBits, func(v id.VM) bool { return ed.base.OwnerOfVM(v) != 0 })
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
		ed.Ask(&v)
		ed.makeBlankOf(&v, v.Snapshot)
		ed.VMs.add(v.ID, model.Diff[model.VM]{After: &v})
		ed.Made.VMs = append(ed.Made.VMs, v.ID)
	}
	return nil
}

// startFrom gives a new VM the snapshot of which its disk is made, if any is named.
func (ed *Editor) startFrom(v *model.VM, ref model.SnapshotRef, sizeMiB int) *model.Error {
	if ref == (model.SnapshotRef{}) {
		return nil
	}
	origin, err := ed.readySnapshot(ref)
	if err != nil {
		err.Field = "from_snapshot"
		return err
	}
	if sizeMiB != 0 && sizeMiB < origin.SizeMiB {
		return model.Refuse(model.CodeInvalid, "disk_mib", "a disk of %d MiB is too small for snapshot %s, which needs %d MiB", sizeMiB, origin.Name, origin.SizeMiB)
	}
	v.Snapshot, v.DiskMiB = origin.ID, origin.SizeMiB
	return nil
}

// modelVM returns all that the new VMs have in common.
func (ed *Editor) modelVM(c *CreateVM) (v *model.VM, err *model.Error) {
	v = &model.VM{
		Tenant: ed.Tenant.ID, Created: ed.at, Boot: 1, Placed: ed.version, Host: c.Host, Pinned: c.Host != 0, Addr: c.Addr,
		Size: c.Size.Or(model.DefaultSize()),
	}
	if c.Host != 0 && !ed.Operator {
		return nil, model.Refuse(model.CodeForbidden, "host", "only an operator can choose a VM's host")
	}
	if v.UserData, err = cleanUserData(c.UserData); err != nil {
		return nil, err
	}
	if c.Image != "" {
		image := ed.base.Image(c.Image)
		if image == nil {
			return nil, NoImage(c.Image)
		}
		v.Image = image.Name
	} else if err := ed.startFrom(v, c.Snapshot, c.DiskMiB); err != nil {
		return nil, err
	}
	if err := ed.sizeDisk(v, c.DiskMiB); err != nil {
		return nil, err
	}
	if v.Zone, err = ed.base.KnownZone(c.Zone); err != nil {
		return nil, err
	}
	if v.Spread, err = cleanSpread(c.Spread); err != nil {
		return nil, err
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
		v.Groups = []id.Group{ed.Tenant.DefaultGroup}
	}
	return v, cmp.Or(v.Size.Check(), ed.safeguard(v, c.Safeguards))
}
