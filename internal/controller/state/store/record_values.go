package store

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// ChangedValues lists those that differ, by name.
func ChangedValues(was, now model.Values) (changed []model.Value) {
	names := make([]string, 0, 32)
	for _, side := range [...]model.Values{was, now} {
		for name := range side {
			if was[name] != now[name] {
				names = append(names, name)
			}
		}
	}
	names = model.SortedSet(names)
	changed = slices.Grow(changed, len(names))
	for _, name := range names {
		changed = append(changed, model.Value{Name: name, From: was[name], To: now[name]})
	}
	return changed
}

// vmValues leaves out what VMFacts has. User data may hold secrets, so only its length is shown.
func (s *View) vmValues(v *model.VM) model.Values {
	out := model.Values{"image": v.Image, "zone": v.Zone, "spread_group": v.Spread.Group, "spread_over": v.Spread.Over()}
	if h := s.hosts.Get(v.Host); h != nil {
		out[model.ValueHost] = h.Name
	}
	if h := s.hosts.Get(v.Transfer.To); h != nil {
		out[model.ValueTarget] = h.Name
	}
	if v.Snapshot != 0 {
		out["from_snapshot"] = v.Snapshot.String()
	}
	out["disk_transfer"] = v.Transfer.String()
	v.Rescue.AddValues(out)
	out.Limits(v.Limits)
	out["limits_mark"] = v.LimitsMark
	out.Flag(model.ValuePinned, v.Pinned)
	out.Flag("suspended", v.Suspended)
	out.Number("cpus", v.Size.CPUs)
	out.Number("memory_mib", v.Size.MemoryMiB)
	out.Number("user_data_bytes", len(v.UserData))
	for key, value := range v.Labels {
		out[model.ValueLabel+key] = "=" + value
	}
	return out
}

// wholeVMValues is for a VM that is created or deleted. The keys of one that stays never change, and a DiskChange has what befalls its disk.
func (s *View) wholeVMValues(v *model.VM) model.Values {
	if v == nil {
		return nil
	}
	out := s.vmValues(v)
	out["ssh_keys"] = model.Joined(model.Fingerprints(v.SSHKeys))
	out.Number("disk_mib", v.DiskMiB)
	if v.Disk != 0 {
		out[model.ValueDisk] = v.Disk.String()
	}
	return out
}

// ChangedVMValues also says how a VM that stays came to be stopped or restarted.
func (s *View) ChangedVMValues(was, now *model.VM) []model.Value {
	if was == nil || now == nil {
		return ChangedValues(s.wholeVMValues(was), s.wholeVMValues(now))
	}
	if onlyGroupsDiffer(*was, now) { // as in most changes of a VM, which would be dear to word only to find nothing
		return nil
	}
	values := s.vmValues(now)
	values.Flag(model.ValueForce, now.Force && now.Boot != was.Boot)
	if now.Stopped && !was.Stopped && s.OffByCrash(now) {
		values[model.ValueCrash] = strings.TrimSuffix("it crashed: "+now.Reason, ": ")
	}
	return ChangedValues(s.vmValues(was), values)
}

// onlyGroupsDiffer compares memory, so it may miss that two copies of a text or list are equal.
func onlyGroupsDiffer(was model.VM, now *model.VM) bool {
	type memory = [unsafe.Sizeof(was)]byte
	was.Groups, was.Version = now.Groups, now.Version
	return *(*memory)(unsafe.Pointer(&was)) == *(*memory)(unsafe.Pointer(now))
}
