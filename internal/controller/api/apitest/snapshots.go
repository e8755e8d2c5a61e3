package apitest

import (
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
