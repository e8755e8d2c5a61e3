package store

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Seen is the one answer that clients get. A report stays in the log for as long as nothing contradicts it, so any status
// that rests on a working host also needs a fresh sighting of that host.
func (s *View) Seen(v *model.VM, sight func(rollout.SessionRef) rollout.Sighting) model.Seen {
	status, reason := s.Status(v)
	switch status {
	case model.StatusStopped, model.StatusFailed, model.StatusCrashed, model.StatusUnreachable, model.StatusUnknown:
		return model.Seen{Status: status, Reason: reason}
	}
	sighting := sight(rollout.SessionRef{Host: v.Host, Session: s.ledger.Host(v.Host).Latest})
	if sighting.Lit() {
		return model.Seen{Status: status, Reason: reason, Signs: v.Signs}
	}
	return model.Seen{Status: model.StatusUnknown, Reason: "it was last known to be " + string(status) + ", but its host has not lately said that it holds a lease", Signs: 0, Logged: status, Sighting: sighting}
}

// Status is what the log alone says of a VM and, unless that is plain, why.
func (s *View) Status(v *model.VM) (status model.Status, reason string) {
	if v.DiskLost {
		return model.StatusFailed, model.DiskLost
	}
	return s.PowerStatus(v)
}

// PowerStatus is Status as far as the VM's host and network decide that. Writes wait for nothing else.
func (s *View) PowerStatus(v *model.VM) (status model.Status, reason string) {
	switch {
	case v.HasCrashed():
		return model.StatusCrashed, v.Reason
	case v.Reported == vm.Crashed:
		return model.StatusStopped, v.Reason
	case v.Stopped && v.Reported == vm.Failed: // it is off, and could not be started
		return model.StatusFailed, v.Reason
	case v.Stopped && v.Obeyed() && !s.RolledOut(v.Tenant, v.Placed): // the report is its new host's, and a former one may still run it
		return model.StatusStopping, "its placement is not yet enforced on every host"
	case v.Stopped && v.Obeyed():
		return model.StatusStopped, ""
	case v.IsHeldOff() && !v.Stopped && v.Transfer.To != 0 && s.ledger.Live(v.Host):
		return model.StatusMoving, "it is held off while its disk is copied to another host, and will then start there"
	case v.IsHeldOff() && !v.Stopped && s.ledger.Live(v.Host):
		return model.StatusStarting, "its disk is being imported or restored"
	case s.isBetweenHosts(v):
		return model.StatusMoving, "its guest has been handed to another host, which has yet to say that it runs there"
	case v.Reported == vm.Failed:
		return model.StatusFailed, v.Reason
	case v.Reported == vm.Stopped && !v.Halted():
		return model.StatusStopped, v.Reason
	case s.ledger.MayHoldOldLease(s.ledger.Host(v.Host)):
		return model.StatusUnknown, "its host has yet to rejoin since a restore or an upgrade, and may hold a lease from before"
	case !s.ledger.Live(v.Host) && len(s.ledger.Host(v.Host).Sessions) > 0:
		return model.StatusUnknown, "its host is fenced, and passes traffic at most until its lease has run out"
	case !s.ledger.Live(v.Host):
		return model.StatusUnreachable, "its host holds no lease"
	case v.Reported == vm.Paused:
		return model.StatusPaused, v.Reason
	case v.Reported == vm.Ignored && v.Signs.Has(vm.NoRoom):
		return model.StatusPaused, "it cannot obey the power button while its host's store is full; to cut its power, use force"
	case v.Reported == vm.Ignored:
		return model.StatusRunning, v.DescribeIgnored()
	case v.MakesDisk:
		return model.StatusStopping, "its disk is being made"
	case v.Stopped:
		return model.StatusStopping, ""
	case v.Signs.Has(vm.Isolated):
		return model.StatusStarting, vm.Isolated.String()
	case !s.RolledOut(v.Tenant, v.Placed) && !v.Second.Former || !s.RolledOut(v.Tenant, s.ledger.Host(v.Host).RoutedAt):
		return model.StatusStarting, "its network is not yet enforced on every host"
	case v.Reported != vm.Running && s.hosts.Get(v.Host).CutOff:
		return model.StatusStarting, "its host is cut off from the controllers"
	case v.Reported != vm.Running && v.Disk != 0 && s.Disk(v.Disk).AwaitsCensus:
		return model.StatusStarting, "after a restore, no guest boots until every host has reported its disks or is declared off"
	case v.Reported != vm.Running && v.Recovering != 0:
		return model.StatusStarting, "it is being recovered from a snapshot"
	case v.Reported != vm.Running:
		return model.StatusStarting, cmp.Or(s.noteTrouble(v), "its host has not yet reported it running")
	}
	return model.StatusRunning, cmp.Or(v.Reason, s.GrowthTrouble(v))
}

// NotOff refuses to touch the disk of a VM that may be running.
func NotOff(v *model.VM, deed string) *model.Error {
	if v.Stopped {
		return model.Refuse(model.CodeConflict, "vm", "VM %s must be stopped before its disk is %s, and its host has not said that it is: `palisade vm show` says why", v.Name, deed)
	}
	return model.Refuse(model.CodeConflict, "vm", "VM %s must be stopped before its disk is %s", v.Name, deed)
}

// OffByCrash reports whether it is to be off only because it crashed, or powered itself off.
func (s *View) OffByCrash(v *model.VM) bool {
	return v.Reported == vm.Crashed
}
