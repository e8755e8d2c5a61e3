package repository

import (
	"context"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// retaining locks, for good, each object that is written while it is on.
type retaining struct {
	Backend
	on     bool
	locked map[string]bool
}

func (r *retaining) Put(ctx context.Context, key string, data []byte) error {
	r.locked[key] = r.locked[key] || r.on
	return r.Backend.Put(ctx, key, data)
}

func (r *retaining) Delete(ctx context.Context, key string) error {
	if r.locked[key] {
		return cause("it is locked")
	}
	return r.Backend.Delete(ctx, key)
}

func TestALockedTrialFailsNoLaterOne(t *testing.T) {
	r := open(t, vm.Location{Address: t.TempDir()})
	server := &retaining{r.Backend, true, map[string]bool{}}
	r.Backend = server
	fails(t, r.checkWritable(t.Context()), "locked")
	server.on = false
	must(t, r.checkWritable(t.Context()))
}
