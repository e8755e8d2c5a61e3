package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const markText = "A Palisade cluster keeps its snapshots here.\n"

var errUnmarked = errors.New("the snapshot repository lacks this cluster's mark, so it is not mounted, or is not the one that the other hosts have")

func markKey(mark uint64) string { return fmt.Sprintf("%s%016x", vm.MarksFolder, mark) }

// newTrialKey names an object that is written or deleted only to see what the repository makes of that. An earlier one may be locked.
func newTrialKey() string { return vm.TrialPrefix + rand.Text() }

// Mark makes the place the cluster's repository.
func (r *Repository) Mark(ctx context.Context, mark uint64) error {
	return r.put(ctx, markKey(mark), []byte(markText))
}

// Check fails unless the place is the cluster's repository. It reads all of the mark, since a gateway may answer every request with one page.
func (r *Repository) Check(ctx context.Context, mark uint64) error {
	found, err := r.get(ctx, markKey(mark), make([]byte, len(markText)))
	if errors.Is(err, errAbsent) || err == nil && string(found) != markText {
		return errUnmarked
	}
	if err == nil {
		r.mark = markKey(mark)
	}
	return err
}

// checkWritable fails unless an object can be stored, and deleted.
func (r *Repository) checkWritable(ctx context.Context) error {
	key := newTrialKey()
	if err := r.put(ctx, key, []byte("A host is making sure that it can write here.\n")); err != nil {
		return err
	}
	_, err := r.names(ctx, r.Remains, path.Dir(key)) // A sweep needs that too, and it shows whether the object has versions.
	return cmp.Or(r.delete(ctx, key), err)
}
