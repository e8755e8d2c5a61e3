package repository

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// A host looks at the repository this often while all is well, and at first while it is not. Each look is requests that a bucket's owner may pay for.
const lookEvery, lookAgain = 5 * time.Minute, 5 * time.Second

// Watch keeps checking that a host reaches the cluster's repository, and can write to it.
type Watch struct {
	Log  *slog.Logger
	Sign signing.Signer

	mu     sync.Mutex
	status vm.RepositoryStatus
	due    time.Time // of the next look
	marked uint64    // the last mark that it has found
	// version is the one that the host was last told of, and looking says that it is being looked at.
	version id.Version
	looking bool
	// refused counts the looks in a row whose write has failed.
	refused int
}

// Status returns what the last look found, and begins another if that is due. It never waits.
func (w *Watch) Status(ctx context.Context, work *vm.SnapshotWork) vm.RepositoryStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	spec := work.Repository
	if spec.Version != w.version {
		w.version, w.looking, w.status, w.due = spec.Version, false, vm.RepositoryStatus{}, time.Time{}
	}
	if spec.Version != 0 && !w.looking && time.Now().After(w.due) {
		w.looking, w.due = true, time.Now().Add(lookEvery-rand.N(lookEvery/5)) // Hosts that began together drift apart.
		// A host that has put the mark there once must not do so again, since its mount may have gone meanwhile.
		marked := w.marked == spec.Mark
		go w.look(ctx, spec, work.Marks && !marked)
	}
	return w.status
}

func (w *Watch) look(ctx context.Context, spec vm.Repository, mark bool) {
	found, err := w.reach(ctx, spec, mark)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.version != spec.Version {
		return
	}
	w.looking = false
	if errors.Is(err, errUnsigned) { // Nothing has been learnt. The hosts do not all ask again as the controllers come back.
		w.due = time.Now().Add(rand.N(time.Minute))
		return
	}
	was := w.status
	w.status = vm.RepositoryStatus{Version: spec.Version}
	if found {
		w.marked = spec.Mark
	}
	if err == nil {
		w.refused = 0
		return
	}
	w.status.Problem, w.status.ReadOnly, w.due = err.Error(), found, time.Now().Add(lookAgain)
	if found { // Each write that cannot be deleted leaves something behind.
		w.due, w.refused = time.Now().Add(timing.Backoff(lookAgain, w.refused, time.Minute)), w.refused+1
	}
	if w.status != was && ctx.Err() == nil {
		w.Log.Error("cannot use the snapshot repository", "err", Detail(err))
	}
}

// reach says whether it has found the mark, even if it then fails to write.
func (w *Watch) reach(ctx context.Context, spec vm.Repository, mark bool) (found bool, _ error) {
	r, err := Open(ctx, spec.Location, w.Sign)
	if err != nil {
		return false, err
	}
	defer r.Close()
	r = r.Briefly()
	if mark {
		if err := r.Mark(ctx, spec.Mark); err != nil {
			return false, err
		}
	}
	if err := r.Check(ctx, spec.Mark); err != nil {
		return false, err
	}
	return true, r.checkWritable(ctx)
}

// Doubt has the next call of Status look again.
func (w *Watch) Doubt() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.due = time.Time{}
}
