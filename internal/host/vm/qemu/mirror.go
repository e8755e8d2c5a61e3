package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A mirror that fails, or is cancelled by force, frees a bitmap before it waits for the guest's writes, which then damage QEMU's heap.
// So a mirror never ends by itself, and is cancelled only while no write is under way. See journal/bugs/guests/source-qemu-aborted-in-move.md.

// In this mode each of the guest's writes waits for the target.
const writeBlocking = "write-blocking"

// These are QEMU's names for the target's disk, and for the job that copies to it.
const targetNode, mirrorJob = "target", "mirror"

// readTables has QEMU read the disk's tables into its cache. A mirror begins with that, and ends if it cannot, whatever it is told of errors.
// This one copies to nowhere, and none of the guest's writes goes through it.
func (ask asker) readTables(ctx context.Context) error {
	err := ask(ctx, func(q *qmp) error {
		size, err := q.diskSize()
		if err == nil {
			q.do("blockdev-add", object{"driver": "null-co", "node-name": targetNode, "size": size})
			q.startMirror("background")
		}
		return err
	})
	if err != nil {
		return err
	}
	cancelled, giveUp := false, time.Now().Add(stallLimit)
	return ask.await(ctx, func(q *qmp) (bool, error) {
		j, err := q.mirror()
		switch {
		case err != nil:
		case j.Status == "concluded" && cancelled:
			q.do("job-dismiss", object{"id": mirrorJob})
			q.do("blockdev-del", object{"node-name": targetNode})
			return true, nil
		case j.Status == "concluded":
			err = fmt.Errorf("QEMU could not read its disk's tables: %s", j.Error)
		case time.Now().After(giveUp):
			err = fmt.Errorf("QEMU did not read its disk's tables within %v", stallLimit)
		case !cancelled && (j.Total > 0 || j.Status == "ready"):
			cancelled = true
			q.do("job-cancel", object{"id": mirrorJob})
		}
		return false, err
	})
}

func (q *qmp) diskSize() (int64, error) {
	var nodes []struct {
		Name  string `json:"node-name"`
		Image struct {
			Size int64 `json:"virtual-size"`
		}
	}
	err := q.run("query-named-block-nodes", object{"flat": true}, &nodes)
	for _, n := range nodes {
		if n.Name == diskNode {
			return n.Image.Size, nil
		}
	}
	return 0, cmp.Or(err, errors.New("its QEMU has no disk"))
}

// startMirror begins a job that an error only pauses, once it has read the tables. The guest's writes still succeed then.
func (q *qmp) startMirror(mode string) {
	q.do("blockdev-mirror", object{
		"job-id": mirrorJob, "device": diskNode, "target": targetNode, "sync": "top", "copy-mode": mode,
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
