package apitest

import (
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// ReportTaken has a host say that it has stored a snapshot.
func (b *Backend) ReportTaken(host string, snapshot client.SnapshotID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h, _ := b.state.HostNamed(host)
	taken, _ := id.ParseSnapshot(string(snapshot))
	status := vm.SnapshotStatus{SnapshotJob: vm.SnapshotJob{ID: taken, Task: vm.TakeSnapshot}, Stored: vm.Stored{Sum: [32]byte{1}, Bytes: 1}}
	b.apply(&apply.Command{SnapshotReports: []model.SnapshotReport{{Host: h.ID, Status: status}}})
}

// MakeDisk has a VM's host say that it has made its disk.
func (b *Backend) MakeDisk(v *client.VM) {
	b.mu.Lock()
	defer b.mu.Unlock()
	target, _ := id.ParseVM(string(v.ID))
	made := b.state.FindVM(target)
	for _, condition := range []vm.DiskCondition{vm.DiskReserved, vm.DiskPresent} {
		status := vm.DiskStatus{ID: made.Disk, Condition: condition, Generation: 1, SizeMiB: 10}
		b.apply(&apply.Command{DiskReports: []model.DiskReport{{Host: made.Host, Status: status}}})
	}
}

// RunSchedules logs the next turn of the first schedule, with the time of that turn.
func (b *Backend) RunSchedules() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.faults.ClockOffset = max(0, time.Until(b.state.AllSchedules()[0].Turn.Reading())+time.Millisecond)
	b.apply(&apply.Command{RunSchedules: &apply.RunSchedules{}})
}

// FailCapture has a VM's host say why the snapshot that it was taking has failed.
func (b *Backend) FailCapture(v *client.VM, why error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	target, _ := id.ParseVM(string(v.ID))
	taken := b.state.Capturing(target)
	status := vm.SnapshotStatus{SnapshotJob: vm.SnapshotJob{ID: taken.ID, Task: vm.TakeSnapshot}, Failure: why.Error(), Signs: vm.SignsOf(why)}
	b.apply(&apply.Command{SnapshotReports: []model.SnapshotReport{{Host: taken.Host, Status: status}}})
}
