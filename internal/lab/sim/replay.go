package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// passThrough enrols a host that never starts, and removes it again.
func (w *world) passThrough(*host) {
	name := fmt.Sprint("visitor-", w.rng.Uint32())
	enrol := &apply.EnrolHost{Name: name, Key: model.HashToken(name), Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}}
	w.submit(apply.Command{EnrolHost: enrol}, func(r model.Result) { w.dismiss(&apply.HostCommand{Host: r.Host}) })
}

// dismiss tries until the host is gone. A restore between its two commands has the second refused.
func (w *world) dismiss(visitor *apply.HostCommand) {
	w.submit(apply.Command{DeclareHostOff: visitor}, func(model.Result) {
		w.submit(apply.Command{RemoveHost: visitor}, func(model.Result) {
			w.saw(HostRemoved)
			if w.truth.Ledger().Host(visitor.Host) != nil {
				w.dismiss(visitor)
			}
		})
	})
}

// replay has a new replica apply the whole log in batches of some size, perhaps through a snapshot, and then lead.
func (w *world) replay() {
	now, size := time.Unix(1e9, 0), pick(w.schedule, 2, 16, len(w.truth.log))
	r := replica.New(now, replica.Config{Self: 1})
	for batch := range slices.Chunk(w.truth.log, size) {
		_, err := r.Apply(now, batch)
		w.must(err)
		if w.chance(0.02) {
			var saved bytes.Buffer
			w.must(r.Snapshot()(&saved))
			w.must(r.Restore(now, &saved))
		}
	}
	for end := now.Add(timing.Renew); now.Before(end); now = now.Add(timing.Retry) {
		r.Step(func() time.Time { return now }, 1, 1)
		r.Lanes()[0].Turn(now, new(replica.Outbox))
	}
	r.Overview(now)
	r.View(func(s *state.Live) { w.digest(fmt.Sprint("a replay in batches of ", size), s) })
}
