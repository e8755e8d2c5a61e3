package apply

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (w *write) setSlowHosts(c *model.SlowHosts) {
	delays := map[id.Host]time.Duration{}
	for _, found := range c.Hosts {
		delays[found.Host] = found.Delay
	}
	var slowed, recovered []string
	for _, known := range slices.Concat(w.SlowHosts(), c.Hosts) {
		h := w.EditHost(known.Host)
		switch delay := delays[known.Host]; {
		case h == nil:
		case delay == 0:
			recovered = append(recovered, h.Name)
			w.SetSlowness(h, model.Slowness{})
		case h.Slow.Delay == 0:
			slowed = append(slowed, h.Name)
			w.SetSlowness(h, model.Slowness{Since: w.at, Delay: delay})
		default:
			h.Slow.Delay = delay
		}
	}
	var did []string
	if slowed != nil {
		did = append(did, fmt.Sprint("keep new VMs off slow hosts: ", model.ListNames(slowed, len(slowed))))
	}
	if recovered != nil {
		did = append(did, fmt.Sprint("reopen hosts that are no longer seen to be slow: ", model.ListNames(recovered, len(recovered))))
	}
	if did != nil {
		w.record(id.Fleet, strings.Join(did, "; "))
	}
}
