package state

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Rescue is the log's record of a vm.Rescue. A stored one is never written to.
type Rescue struct {
	ID           vm.RescueID `cbor:"1,keyasint"`
	Image        string      `cbor:"2,keyasint"`
	SSHKeys      []string    `cbor:"3,keyasint,omitempty"`
	UserData     string      `cbor:"4,keyasint,omitempty"`
	AttachAtBoot bool        `cbor:"5,keyasint,omitempty"`
	// SizeMiB, BaseMiB and Shared are as a Disk's, and count as those do. The sizes are zero until a host has fetched the image.
	SizeMiB int         `cbor:"6,keyasint,omitempty"`
	BaseMiB int         `cbor:"7,keyasint,omitempty"`
	Shared  vm.ImageKey `cbor:"8,keyasint,omitempty"`
	// Refusal is why it got no room once its size was known.
	Refusal string `cbor:"9,keyasint,omitempty"`
}

func (r *Rescue) pack(p *packer) {
	packNumber(p, &r.ID)
	packText(p, &r.Image)
	for i := range packList(p, &r.SSHKeys) {
		packText(p, &r.SSHKeys[i])
	}
	packText(p, &r.UserData)
	p.flag(&r.AttachAtBoot)
	packNumber(p, &r.SizeMiB)
	packNumber(p, &r.BaseMiB)
	packNumber(p, &r.Shared)
	packText(p, &r.Refusal)
}

func (r *Rescue) takeSizeOf(image *Image) {
	r.SizeMiB, r.BaseMiB, r.Shared = image.DiskMiB, image.FileMiB, image.baseFile().image
}

// disk is what it reserves of its host's store, or nil.
func (r *Rescue) disk() *Disk {
	if r == nil || r.SizeMiB == 0 {
		return nil
	}
	return &Disk{SizeMiB: r.SizeMiB, BaseMiB: r.BaseMiB, Shared: r.Shared}
}

// roomMiB is the most that it takes of any store.
func (r *Rescue) roomMiB() int {
	if r.disk() == nil {
		return 0
	}
	return vm.LayerRoomMiB(r.SizeMiB) + r.BaseMiB
}

// elsewhere is the rescue of a VM that has been moved. Its new host has copied the rescue disk, or makes one, and claims its room.
func (r *Rescue) elsewhere() *Rescue {
	if r == nil {
		return nil
	}
	moved := *r
	moved.SizeMiB, moved.BaseMiB, moved.Refusal = 0, 0, ""
	return &moved
}

func (r *Rescue) textBytes() (n int) {
	if r == nil {
		return 0
	}
	for _, key := range r.SSHKeys {
		n += len(key)
	}
	return n + len(r.UserData)
}

// addValues adds to those of its VM.
func (r *Rescue) addValues(out values) {
	if r == nil {
		return
	}
	out["rescue_image"], out["rescue_ssh_keys"] = r.Image, joined(fingerprints(r.SSHKeys))
	out.number("rescue_user_data_bytes", len(r.UserData))
	out.flag("rescue_attach_at_boot", r.AttachAtBoot)
}

// allDisksMiB is what the VM counts for in its tenant's quota of disks.
func (v *VM) allDisksMiB() int {
	if v.Rescue == nil {
		return v.DiskMiB
	}
	return v.DiskMiB + v.Rescue.SizeMiB
}

func (s *State) rescueForHost(r *Rescue) *vm.Rescue {
	if r == nil {
		return nil
	}
	return &vm.Rescue{
		ID: r.ID, Image: *s.Image(r.Image).ForHosts(), SSHKeys: r.SSHKeys, UserData: r.UserData, AttachAtBoot: r.AttachAtBoot,
		Granted: r.SizeMiB != 0, Refusal: r.Refusal,
	}
}

// countRescue adds a VM's rescue to the totals of its host and of the image, or takes it away.
func (s *State) countRescue(v *VM, by int) {
	if v.Rescue != nil {
		h := s.editHost(v.Host)
		s.updateHost(h, func() { s.reserve(h, v.Rescue.disk(), by) })
		cow.Count(&s.imageUses, s.gen, v.Rescue.Image, by)
	}
}

// inRescue refuses to replace the disk of a VM that is being rescued.
func inRescue(name string) *Error {
	return refuse(CodeConflict, "vm", "VM %s is in rescue, so its disk cannot be replaced; end that with `palisade vm unrescue`, after `palisade vm stop` if its own disk must not boot", name)
}

// checkRescues comes after placeVMs. It finds room for the rescues that a change begins, and keeps any edit from replacing a disk during one.
func (ed *editor) checkRescues() *Error {
	var begun []*VM
	for _, diff := range ed.vms.diffs {
		switch v := diff.After; {
		case v == nil || v.Rescue == nil:
		case v.NextDisk != 0 && v.Transfer.To == 0:
			return inRescue(v.Name)
		case v.Rescue != diff.Before.Rescue && v.Rescue.SizeMiB != 0:
			begun = append(begun, v)
		}
	}
	if begun == nil {
		return nil
	}
	growth := ed.storeGrowth()
	for _, v := range begun {
		if h := ed.base.hosts.Get(v.Host); growth[h.ID] > 0 && h.ReservedMiB+growth[h.ID] > h.OfferedMiB() {
			return refuse(CodeNoCapacity, "image", "%s", noRoomToRescue(v.Name, v.Rescue))
		}
	}
	return nil
}

// storeGrowth returns at least how much more of each host's store the change reserves.
func (ed *editor) storeGrowth() map[id.Host]int {
	growth, arriving := map[id.Host]int{}, map[baseOnHost]bool{}
	add := func(on id.Host, sizeMiB int, base baseFile) {
		if arriving[baseOnHost{base, on}] && base.image != 0 {
			base = baseFile{}
		}
		arriving[baseOnHost{base, on}] = true
		growth[on] += ed.base.hosts.Get(on).roomFor(sizeMiB, base)
	}
	for _, staged := range ed.staged {
		if staged.Host != 0 {
			add(staged.Host, staged.SizeMiB, staged.baseFile())
		}
	}
	for _, diff := range ed.vms.diffs {
		was, now := cmp.Or(diff.Before, &noVM), cmp.Or(diff.After, &noVM)
		if image := ed.base.Image(now.Image); image != nil && now.Host != was.Host {
			add(now.Host, now.DiskMiB, image.baseFile())
		} else {
			growth[now.Host] += vm.LayerRoomMiB(now.DiskMiB) - vm.LayerRoomMiB(was.DiskMiB)
		}
		if d := was.Rescue.disk(); d != nil {
			growth[was.Host] -= vm.LayerRoomMiB(d.SizeMiB)
		}
		if d := now.Rescue.disk(); d != nil {
			add(now.Host, d.SizeMiB, d.baseFile())
		}
	}
	return growth
}

func noRoomToRescue(name string, r *Rescue) string {
	return fmt.Sprintf("the host of VM %s has no room for a rescue disk of %d MiB with image %s; use a smaller image, or ask the operator to move the VM", name, r.SizeMiB, r.Image)
}

// measuresRescue reports whether a host's word on a disk brings the size for which the rescue of its VM waits.
func (s *State) measuresRescue(d *Disk, made vm.RescueDisk) bool {
	if made.SizeMiB == 0 || !d.InUse() {
		return false
	}
	r := s.FindVM(d.VM).Rescue
	return r != nil && r.ID == made.ID && r.SizeMiB == 0 && r.Refusal == ""
}

// claimRescue is claimDisk for a rescue disk. That is no edit of the owner's, so the VM's Version stays.
func (w *write) claimRescue(v *VM, made vm.RescueDisk) {
	granted, refused := *v.Rescue, *v.Rescue
	granted.takeSizeOf(w.measureImage(w.Image(granted.Image), made.SizeMiB, made.BaseMiB))
	now, t := *v, w.tenants.Get(v.Tenant)
	now.Rescue = &refused
	switch usage := t.Usage.DiskMiB + granted.SizeMiB; {
	case usage > t.Quotas.DiskLimit():
		refused.Refusal = fmt.Sprintf("with a rescue disk of %d MiB the tenant would have %d MiB of disks, and the quota is %d; make room, and rescue the VM again",
			granted.SizeMiB, usage, t.Quotas.DiskLimit())
	case !w.hosts.Get(v.Host).hasRoomFor(granted.SizeMiB, granted.disk().baseFile()):
		refused.Refusal = noRoomToRescue(v.Name, &granted)
	default:
		now.Rescue = &granted
	}
	w.storeVM(Diff[VM]{v, &now})
	w.reassign(w.editHost(v.Host))
	w.touch(v.Tenant)
}
