package daemon

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// sector is a disk that begins with one byte.
type sector byte

func (sector) Size() int64 { return 512 }

func (s sector) ReadData(p []byte, _ int64) (bool, error) {
	p[0] = byte(s)
	return true, nil
}

func TestExtractNeedsOnlyItsOwnSnapshotAndGuessesAtNone(t *testing.T) {
	bucket := repositorytest.NewBucket(t)
	r, err := repository.Open(t.Context(), bucket.Location, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	r.Keyring = repository.KeyringOf(func() (signing.RootKey, error) { return signing.RootKey{}, nil })
	const unread, sound, takenTwice id.Snapshot = 1, 2, 3
	for i, s := range []id.Snapshot{unread, sound, takenTwice, takenTwice} {
		order := vm.SnapshotOrder{SnapshotJob: vm.SnapshotJob{ID: s}, Series: vm.Series{Tenant: id.Tenant(s), First: s}, Writer: 1}
		if _, err := r.Take(t.Context(), order, sector(i+1)); err != nil {
			t.Fatal(err)
		}
	}
	inTheWay := unread.String() + "/manifests/1-"
	bucket.Fail(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.Contains(r.URL.Path, inTheWay) {
			return false
		}
		repositorytest.Refuse(w, http.StatusForbidden, "AccessDenied")
		return true
	})

	var listed strings.Builder
	if err := listSnapshots(t.Context(), r, &listed); !strings.Contains(fmt.Sprint(err), inTheWay) || strings.Count(listed.String(), "\n") != 3 {
		t.Errorf("contents ends with %v, after:\n%s", err, &listed)
	}
	extract := func(name, says string) string {
		said := fmt.Sprint(inDetail(extractSnapshot(t.Context(), r, name, io.Discard)))
		if !strings.Contains(said, says) {
			t.Errorf("extracting %s gives %s, want %q", name, said, says)
		}
		return said
	}
	extract(sound.String(), "<nil>")
	extract(unread.String(), inTheWay)
	choices := strings.Fields(extract(takenTwice.String(), "more than once"))
	extract(choices[len(choices)-1], "<nil>")
}
