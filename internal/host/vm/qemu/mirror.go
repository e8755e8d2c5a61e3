package qemu

import (
	"cmp"
	"fmt"
	"slices"
)

// A mirror that fails, or is cancelled by force, frees a bitmap before it waits for the guest's writes, which then damage QEMU's heap.
// So a mirror never ends by itself, and is cancelled only while no write is under way. See journal/bugs/guests/source-qemu-aborted-in-move.md.

// These are QEMU's names for the target's disk, and for the job that copies to it.
const targetNode, mirrorJob = "target", "mirror"

// startMirror begins a job that an error only pauses. The guest's writes still succeed then.
func (q *qmp) startMirror() {
	q.do("blockdev-mirror", object{
		"job-id": mirrorJob, "device": diskNode, "target": targetNode, "sync": "top", "copy-mode": "write-blocking",
		"on-source-error": "stop", "on-target-error": "stop", "auto-dismiss": false,
	})
}

// cancelMirror leaves the guest stopped, for steer to let it go on. It cancels nothing while a migration that is ending may start the guest.
func (q *qmp) cancelMirror() {
	q.do("stop", object{}) // That also waits for every write that has begun.
	var state struct{ Status runState }
	q.failed = q.run("query-status", object{}, &state)
	if state.Status != stateRunning && state.Status != stateFinishMigrate {
		_ = q.run("job-cancel", object{"id": mirrorJob}, new(any)) // QEMU refuses that for a job that is already ending.
	}
}

// job is QEMU's account of the mirror. It is zero if there is none.
type job struct {
	ID            string `json:"device"`
	Status, Error string
	IOStatus      string `json:"io-status"`
	Done          int64  `json:"offset"`
	Total         int64  `json:"len"`
}

// ioFailures explains the values of IOStatus for which a job has paused.
var ioFailures = map[string]string{"nospace": "no space is left", "failed": "a read or a write failed"}

func (j job) failure() error {
	cause := cmp.Or(ioFailures[j.IOStatus], j.Error)
	if cause == "" {
		return nil
	}
	return fmt.Errorf("QEMU could not copy its disk to the target: %s", cause)
}

func (q *qmp) mirror() (job, error) {
	var jobs []job
	err := q.run("query-block-jobs", object{}, &jobs)
	if i := slices.IndexFunc(jobs, func(j job) bool { return j.ID == mirrorJob }); i >= 0 {
		return jobs[i], nil
	}
	return job{}, err
}
