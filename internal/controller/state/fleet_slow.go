package state

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Slowness is zero unless the leader has found a host slow.
type Slowness struct {
	Since Time          `cbor:"1,keyasint"`
	Delay time.Duration `cbor:"2,keyasint"`
}

// SlowHosts replaces the set of slow hosts, which placement passes over.
type SlowHosts struct {
	Hosts []rollout.SlowHost `cbor:"1,keyasint,omitempty"`
}

// SlowHosts lists them, the slowest first.
func (s *fleet) SlowHosts() (slow []rollout.SlowHost) {
	for host := range s.slowHosts.Keys() {
		slow = append(slow, rollout.SlowHost{Host: host, Delay: s.hosts.Get(host).Slow.Delay})
	}
	slices.SortFunc(slow, rollout.SlowestFirst)
	return slow
}

// SlowHostsChange reports whether the command is worth logging: it has other hosts, or a delay that differs by half.
func (s *fleet) SlowHostsChange(c *SlowHosts) bool {
	return len(c.Hosts) != s.slowHosts.Len() || slices.ContainsFunc(c.Hosts, func(found rollout.SlowHost) bool {
		h := s.hosts.Get(found.Host)
		return h != nil && 2*max(h.Slow.Delay, found.Delay) > 3*min(h.Slow.Delay, found.Delay)
	})
}

func (w *write) setSlowHosts(c *SlowHosts) {
	delays := map[id.Host]time.Duration{}
	for _, found := range c.Hosts {
		delays[found.Host] = found.Delay
	}
	var slowed, recovered []string
	for _, known := range slices.Concat(w.SlowHosts(), c.Hosts) {
		h := w.editHost(known.Host)
		switch delay := delays[known.Host]; {
		case h == nil:
		case delay == 0:
			recovered = append(recovered, h.Name)
			w.setSlowness(h, Slowness{})
		case h.Slow.Delay == 0:
			slowed = append(slowed, h.Name)
			w.setSlowness(h, Slowness{w.at, delay})
		default:
			h.Slow.Delay = delay
		}
	}
	var did []string
	if slowed != nil {
		did = append(did, fmt.Sprint("keep new VMs off slow hosts: ", list(slowed, len(slowed))))
	}
	if recovered != nil {
		did = append(did, fmt.Sprint("reopen hosts that are no longer seen to be slow: ", list(recovered, len(recovered))))
	}
	if did != nil {
		w.record(id.Fleet, strings.Join(did, "; "))
	}
}

func (s *fleet) setSlowness(h *host, slow Slowness) {
	s.updateHost(h, func() { h.Slow = slow })
	if slow.Delay != 0 {
		s.slowHosts.Set(s.gen, h.ID, struct{}{})
	} else {
		s.slowHosts.Delete(s.gen, h.ID)
	}
}
