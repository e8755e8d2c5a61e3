package apitest

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// FindSlow has the leader find these hosts, and no others, a second slow.
func (b *Backend) FindSlow(names ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var found model.SlowHosts
	for _, name := range names {
		h, _ := b.state.HostNamed(name)
		found.Hosts = append(found.Hosts, rollout.SlowHost{Host: h.ID, Delay: time.Second})
	}
	b.apply(&apply.Command{SlowHosts: &found})
}

// ReportCrash has a VM's host say that it has crashed.
func (b *Backend) ReportCrash(target id.VM, reason string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.report(target, vm.Crashed, reason, 0)
}
