package repository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// hoarding is a host that has kept every key which its rights let it ask for, and tries each on every object.
func hoarding(rights map[vm.Series]vm.KeyRights) (hoard []signing.Keys) {
	for _, s := range []vm.Series{series, {Tenant: 7, First: 2}, {Tenant: 8, First: 1}} {
		for writer := range id.Version(5) {
			hoard = append(hoard, rootKey.Give(vm.RepositoryRights{Keys: rights}, signing.KeyRequest{Series: s, Writer: writer}).Keys)
		}
	}
	return hoard
}

func TestARepositoryAndARevokedHostsKeysGiveOnlyThatHostsData(t *testing.T) {
	r := open(t, vm.Location{Address: t.TempDir()})
	r.ChunkBytes = 64
	disks := map[vm.SnapshotRef]memory{}
	for i, order := range []vm.SnapshotOrder{
		{Series: series, Writer: 1},
		{Series: series, Writer: 2}, // after its VM has moved
		{Series: vm.Series{Tenant: 7, First: 2}, Writer: 1},
		{Series: vm.Series{Tenant: 8, First: 1}, Writer: 1},
	} {
		disk := make(memory, 64).with(0, 60+i)
		order.Title = "the secret title"
		stored, err := r.Take(t.Context(), order, disk)
		must(t, err)
		disks[vm.SnapshotRef{Series: order.Series, Manifest: vm.Object{Writer: order.Writer, Sum: stored.Sum}}] = disk
	}
	for work, c := range map[string]struct {
		may   vm.KeyRights
		reads int
	}{"none": {}, "a snapshot": {vm.KeyRights{Tables: 1, Chunks: 1}, 1}, "a sweep": {vm.KeyRights{Tables: id.Forever}, 0}} {
		read := map[vm.SnapshotRef]bool{}
		for _, keys := range hoarding(map[vm.Series]vm.KeyRights{series: c.may}) {
			thief := *r
			thief.Keyring = &Keyring{fetch: func(context.Context, signing.KeyRequest) (signing.Keys, error) { return keys, nil }}
			for ref := range disks {
				if _, err := readAll(t, &thief, ref); err == nil {
					read[ref] = true
				}
			}
		}
		if len(read) != c.reads || c.reads > 0 && slices.Collect(maps.Keys(read))[0].Manifest.Writer != 1 {
			t.Errorf("a host whose work was %s reads %v", work, read)
		}
	}

	// Nor does a name or a byte confirm a guess.
	for ref, disk := range disks {
		guess := sealOf(0, disk)
		for _, dir := range []string{manifestsDir(ref.Series), segmentDir(ref.Series, 0)} {
			names, err := r.List(t.Context(), dir)
			must(t, err)
			for _, name := range names {
				data, err := r.get(t.Context(), path.Join(dir, name), r.newPacked())
				must(t, err)
				shown := bytes.Contains(data, []byte("secret title")) || bytes.Contains(data, disk[:16])
				guess.toggle(data)
				if shown || bytes.Contains(data, disk[:16]) || strings.Contains(name, fmt.Sprintf("%x", sha256.Sum256(guess.Key[:]))) {
					t.Errorf("%s/%s shows what it holds", dir, name)
				}
			}
		}
	}
}

func TestASweepNeedsNoKeyToAnyData(t *testing.T) {
	r := openInMemory()
	first, _ := take(t, r, 1, vm.Object{}, memory("shared..original"))
	second, _ := take(t, r, 2, first, memory("shared..changed."))
	sweeper := *r
	sweeper.Keyring = KeyringBy(func(_ context.Context, q signing.Request) (signing.Answer, error) {
		return rootKey.Give(vm.RepositoryRights{Keys: map[vm.Series]vm.KeyRights{series: {Tables: 2}}}, *q.Keys), nil
	})
	must(t, sweep(t, &sweeper, first, second))
	if got, err := readAll(t, r, vm.SnapshotRef{Series: series, Manifest: second}); string(got) != "shared..changed." || len(r.Backend.(*inMemory).objects) != 4 {
		t.Errorf("it reads as %q: %v", got, err)
	}
}

func TestAWithheldKeyIsNotTakenForDamage(t *testing.T) {
	r := openInMemory()
	first, _ := take(t, r, 1, vm.Object{}, memory("original"))
	r.Keyring = KeyringBy(func(_ context.Context, q signing.Request) (signing.Answer, error) {
		if q.Keys.Writer == 1 {
			return signing.Answer{Refusal: "revoked"}, nil
		}
		return signing.Answer{Keys: rootKey.For(*q.Keys)}, nil
	})
	_, restored := readAll(t, r, vm.SnapshotRef{Series: series, Manifest: first})
	_, taken := r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 2, Parent: first}, memory("original"))
	for _, err := range []error{restored, taken, sweep(t, r, vm.Object{Writer: 2}, first)} {
		fails(t, err, "is not given: revoked")
	}
}
