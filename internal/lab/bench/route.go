package bench

import (
	"context"
	"net/http/httptrace"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A try is one request of a change, which lasted until the next one or the answer.
type try struct {
	controller int
	began      record.Time
}

// A route gathers the tries of one change.
type route struct {
	mu    sync.Mutex
	tries []try
}

// follow returns a context that notes the controllers to which the client turns.
func (r *run) follow(ctx context.Context) (context.Context, *route) {
	taken := &route{}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(addr string) {
		taken.mu.Lock()
		defer taken.mu.Unlock()
		taken.tries = append(taken.tries, try{slices.Index(r.access.Endpoints, addr), fleet.Now()})
	}}), taken
}

func (r *route) taken() []try {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tries
}

// chargeDetours works out how long each change spent on controllers that were under a fault, or getting over one.
func (r *run) chargeDetours(outcomes []outcome) {
	all := r.log.tries.TakeAll()
	for i := range outcomes {
		o := &outcomes[i]
		tries := all[:o.tries]
		all = all[o.tries:]
		for n, t := range tries {
			ended := o.answered
			if n+1 < len(tries) {
				ended = tries[n+1].began
			}
			var longest record.Time
			for _, f := range r.faults {
				if slices.Contains(f.controllers, t.controller) {
					longest = max(longest, min(ended, f.undone.Add(convalescence))-max(t.began, o.asked, f.beginning))
				}
			}
			o.detour += longest.Sub(0)
		}
	}
}
