package repository

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A host looks for the mark this often while it finds it, and while it does not. Each look is a request that a bucket's owner may pay for.
const lookEvery, lookAgain = 5 * time.Minute, 5 * time.Second

// Watch keeps checking that a host reaches the cluster's repository. Its zero value is ready for use.
type Watch struct {
	mu     sync.Mutex
	status vm.RepositoryStatus
	due    time.Time // of the next look
	marked uint64    // the last mark that it has found
	// looking is the version that is being looked at, if any.
	looking id.Version
}

// Status returns what the last look found, and begins another if that is due. It never waits.
func (w *Watch) Status(ctx context.Context, work *vm.SnapshotWork) vm.RepositoryStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	spec := work.Repository
	if spec.Version != w.status.Version {
		w.status, w.due = vm.RepositoryStatus{}, time.Time{}
	}
	if spec.Version != 0 && spec.Version != w.looking && time.Now().After(w.due) {
		w.looking = spec.Version
		// A host that has put the mark there once must not do so again, since its mount may have gone meanwhile.
		marked := w.marked == spec.Mark
		go w.look(ctx, spec, work.Marks && !marked)
	}
	return w.status
}

func (w *Watch) look(ctx context.Context, spec vm.Repository, mark bool) {
	err := reach(ctx, spec, mark)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.looking != spec.Version {
		return
	}
	w.looking, w.status, w.due = 0, vm.RepositoryStatus{Version: spec.Version}, time.Now().Add(lookEvery)
	if err != nil {
		w.status.Problem, w.due = err.Error(), time.Now().Add(lookAgain)
	} else {
		w.marked = spec.Mark
	}
}

func reach(ctx context.Context, spec vm.Repository, mark bool) error {
	r, err := Open(ctx, spec.Location)
	if err != nil {
		return err
	}
	defer r.Close()
	if mark {
		if err := r.Mark(ctx, spec.Mark); err != nil {
			return err
		}
	}
	return r.Check(ctx, spec.Mark)
}

// Doubt has the next call of Status look again.
func (w *Watch) Doubt() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.due = time.Time{}
}
