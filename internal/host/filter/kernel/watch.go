package kernel

import (
	"context"
	"time"
)

// A repair must be done within a second, and may take the kernel a good part of that while VMs come and go.
// So the devices that all VMs share are glanced at several times in one, and a look at everything does not wait for the last one's end.
const (
	glanceEvery    = 100 * time.Millisecond
	glancesPerLook = 8
)

// watch repairs what others remove.
func (f *Filter) watch(ctx context.Context) {
	glances := time.NewTicker(glanceEvery)
	defer glances.Stop()
	var failed error
	for looked := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-glances.C:
		}
		if time.Since(looked) < glancesPerLook*glanceEvery && (failed != nil || f.sharedDevicesWork() && !f.net.routingChanged()) {
			continue
		}
		looked = time.Now()
		if failed = f.wire(f.look); failed != nil {
			f.cfg.Log.Error("cannot repair the kernel filter", "err", failed)
		}
	}
}

// sharedDevicesWork reports whether the tunnel, the plain way and the way to the outside are there, and have their programs.
func (f *Filter) sharedDevicesWork() bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	in, p := f.instance, f.net
	return in == nil || isAttached(p.inside, tunnelName, arriving(in.program)) && isAttached(p.inside, outsideName, arriving(in.program)) &&
		isAttached(p.inside, plainOutName, arriving(in.program)) && isAttached(p.host, gateName, arriving(in.gateOut))
}
