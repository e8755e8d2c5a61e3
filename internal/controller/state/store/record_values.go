package store

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// ChangedValues lists those that differ, by name.
func ChangedValues(was, now model.Values) []model.Value {
	changed := make([]model.Value, 0, 8)
	for name, from := range was {
		if to := now[name]; to != from {
			changed = append(changed, model.Value{Name: name, From: from, To: to})
		}
	}
	for name, to := range now {
		if _, had := was[name]; !had && to != "" {
			changed = append(changed, model.Value{Name: name, To: to})
		}
	}
	slices.SortFunc(changed, func(a, b model.Value) int { return strings.Compare(a.Name, b.Name) })
	return append([]model.Value(nil), changed...)
}

// addVMValues leaves out what VMFacts has. User data may hold secrets, so only its length is shown.
// It adds no empty text, so that most VMs fit in a small map on the caller's stack.
func (s *View) addVMValues(out model.Values, v *model.VM) {
	out.Text("image", v.Image)
	out.Text("zone", v.Zone)
	out.Text("spread_group", v.Spread.Group)
	out.Text("spread_over", v.Spread.Over())
	if h := s.hosts.Get(v.Host); h != nil {
		out[model.ValueHost] = h.Name
	}
	if h := s.hosts.Get(v.Transfer.To); h != nil {
		out[model.ValueTarget] = h.Name
	}
	if v.Snapshot != 0 {
		out["from_snapshot"] = v.Snapshot.String()
	}
	out.Text("disk_transfer", v.Transfer.String())
	v.Rescue.AddValues(out)
	v.Safeguards.AddValues(out)
	if v.Expires != 0 {
		out["expires"] = s.Calendar().Date(v.Expires).String()
	}
	out.Limits(v.Limits)
	out.Text("limits_mark", v.LimitsMark)
	out.Flag(model.ValuePinned, v.Pinned)
	out.Flag("suspended", v.Suspended)
	out.Number("cpus", v.Size.CPUs)
	out.Number("memory_mib", v.Size.MemoryMiB)
	out.Number("user_data_bytes", len(v.UserData))
	for key, value := range v.Labels {
		out[model.ValueLabel+key] = "=" + value
	}
}

// addWholeVMValues is for a VM that is created or deleted. The keys of one that stays never change, and a DiskChange has what befalls its disk.
func (s *View) addWholeVMValues(out model.Values, v *model.VM) {
	if v == nil {
		return
	}
	s.addVMValues(out, v)
	out.Text("ssh_keys", model.Joined(model.Fingerprints(v.SSHKeys)))
	out.Number("disk_mib", v.DiskMiB)
	if v.Disk != 0 {
		out[model.ValueDisk] = v.Disk.String()
	}
}

// ChangedVMValues also says how a VM that stays came to be stopped or restarted.
func (s *View) ChangedVMValues(was, now *model.VM) []model.Value {
	before, values := model.Values{}, model.Values{}
	if was == nil || now == nil {
		s.addWholeVMValues(before, was)
		s.addWholeVMValues(values, now)
		return ChangedValues(before, values)
	}
	if onlyGroupsDiffer(*was, now) { // as in most changes of a VM, which would be dear to word only to find nothing
		return nil
	}
	s.addVMValues(before, was)
	s.addVMValues(values, now)
	values.Flag(model.ValueForce, now.Force && now.Boot != was.Boot)
	if now.Stopped && !was.Stopped && s.OffByCrash(now) {
		values[model.ValueCrash] = now.Reason
		if now.HasCrashed() {
			values[model.ValueCrash] = strings.TrimSuffix("it crashed: "+now.Reason, ": ")
		}
	}
	return ChangedValues(before, values)
}

// onlyGroupsDiffer compares memory, so it may miss that two copies of a text or list are equal.
func onlyGroupsDiffer(was model.VM, now *model.VM) bool {
	type memory = [unsafe.Sizeof(was)]byte
	was.Groups, was.Version = now.Groups, now.Version
	return *(*memory)(unsafe.Pointer(&was)) == *(*memory)(unsafe.Pointer(now))
}
