package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// oldSeries has two snapshots of release 0.4.0, and a third of 0.5.0 that shares their objects.
type oldSeries struct {
	t         *testing.T
	r         *Repository
	manifests []vm.Object
	disks     []memory
}

func newOldSeries(t *testing.T, r *Repository) *oldSeries {
	r.ChunkBytes, r.SegmentChunks = mib/16, 4
	for _, release := range []string{"0.4.0", "0.5.0"} {
		files := os.DirFS("testdata/" + release)
		must(t, fs.WalkDir(files, ".", func(key string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() {
				return err
			}
			data, err := fs.ReadFile(files, key)
			return errors.Join(err, r.Put(t.Context(), key, data))
		}))
	}
	must(t, errors.Join(r.Mark(t.Context(), 1), r.Check(t.Context(), 1)))
	first := make(memory, mib).with(0, 100).with(mib/16, 101).with(mib/2, 50)
	s := &oldSeries{t: t, r: r, disks: []memory{first, first.with(600, 7), first.with(600, 7).with(5, 9)}}
	var err error
	s.manifests, err = r.manifests(t.Context(), series)
	must(t, err)
	return s
}

// by returns the same repository, with something to do before each request. An error from that is the request's.
func (s *oldSeries) by(before func(key string) error) *Repository {
	r := *s.r
	r.Backend, r.Workers = stepping{s.r.Backend, before}, 1
	return &r
}

func (s *oldSeries) encrypt(r *Repository) error {
	return r.Sweep(s.t.Context(), vm.SnapshotOrder{SnapshotJob: vm.SnapshotJob{Task: vm.EncryptSeries}, Series: series, Writer: 3}, s.manifests)
}

func (s *oldSeries) isWhole(r *Repository) {
	s.t.Helper()
	for i, manifest := range s.manifests {
		if got, err := readAll(s.t, r, vm.SnapshotRef{Series: series, Manifest: manifest}); !bytes.Equal(got, s.disks[i]) {
			s.t.Fatalf("snapshot %d does not read as its disk did: %v", i, err)
		}
	}
}

// plain lists the objects and versions that are not encrypted.
func (s *oldSeries) plain() (found []string) {
	for _, dir := range []string{manifestsDir(series), segmentDir(series, 0), segmentDir(series, 2)} {
		names, err := s.r.Remains(s.t.Context(), dir)
		must(s.t, err)
		found = append(found, slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, encryptedSuffix) })...)
	}
	return found
}

func (s *oldSeries) isEncrypted() {
	s.t.Helper()
	if left := s.plain(); len(left) > 0 {
		s.t.Fatalf("%v are still plain", left)
	}
}

func readAll(t *testing.T, r *Repository, ref vm.SnapshotRef) (memory, error) {
	snapshot, err := r.Snapshot(t.Context(), ref)
	disk := make(memory, snapshot.Size)
	for c, err := range snapshot.Chunks(t.Context()) {
		if err != nil {
			return nil, err
		}
		copy(disk[c.At:], c.Data)
	}
	return disk, err
}

// inMemory is a Backend.
type inMemory struct {
	mu      sync.Mutex
	objects map[string][]byte
}

func openInMemory() *Repository {
	return &Repository{Backend: &inMemory{objects: map[string][]byte{}}, Workers: 2, Keyring: keyringOf(rootKey), Geometry: Geometry{8, 4}}
}

func (m *inMemory) Put(_ context.Context, key string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[key] = slices.Clone(data)
	return nil
}

func (m *inMemory) Get(_ context.Context, key string, into []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if data, found := m.objects[key]; found {
		return copy(into, data), nil
	}
	return 0, fs.ErrNotExist
}

func (m *inMemory) List(_ context.Context, dir string) (names []string, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key := range m.objects {
		if rest, inside := strings.CutPrefix(key, dir+"/"); inside {
			name, _, _ := strings.Cut(rest, "/")
			names = append(names, name)
		}
	}
	return names, nil
}

func (m *inMemory) Delete(_ context.Context, key string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, key)
	return nil
}

func (m *inMemory) Remains(ctx context.Context, dir string) ([]string, error) {
	return m.List(ctx, dir)
}

func (*inMemory) Close() error { return nil }

var errGarbled = errors.New("the request seems to succeed, but its data is changed on the way")

type stepping struct {
	Backend
	before func(key string) error
}

func (s stepping) Put(ctx context.Context, key string, data []byte) error {
	if err := s.before(key); errors.Is(err, errGarbled) {
		data = memory(data).with(len(data)-3, 3)
	} else if err != nil {
		return err
	}
	return s.Backend.Put(ctx, key, data)
}

func (s stepping) Get(ctx context.Context, key string, into []byte) (int, error) {
	fault := s.before(key)
	if fault != nil && !errors.Is(fault, errGarbled) {
		return 0, fault
	}
	n, err := s.Backend.Get(ctx, key, into)
	if fault != nil && n > 0 {
		into[n-1] ^= 1
	}
	return n, err
}

func (s stepping) List(ctx context.Context, dir string) ([]string, error) {
	if err := s.before(dir); err != nil {
		return nil, err
	}
	return s.Backend.List(ctx, dir)
}

func (s stepping) Remains(ctx context.Context, dir string) ([]string, error) { return s.List(ctx, dir) }

func (s stepping) Delete(ctx context.Context, key string) error {
	if err := s.before(key); err != nil {
		return err
	}
	return s.Backend.Delete(ctx, key)
}

// atEachStep plays once for each request that the work makes. It gives the work a hook that says how far past that request it is.
func atEachStep(t *testing.T, play func(s *oldSeries, past func() int)) {
	for nth, reached := 1, true; reached; nth++ {
		var mu sync.Mutex
		var requests int
		play(newOldSeries(t, openInMemory()), func() int {
			mu.Lock()
			defer mu.Unlock()
			requests++
			return requests - nth
		})
		if reached = requests >= nth; !reached && nth < 5 {
			t.Fatalf("the work made only %d requests", requests)
		}
	}
}

func TestEncryptionLosesNothingWhereverItFails(t *testing.T) {
	crash := errors.New("the agent has ended")
	for name, fault := range map[string]func(past int) error{
		"a crash":          func(past int) error { return map[bool]error{true: crash}[past >= 0] },
		"one refusal":      func(past int) error { return map[bool]error{true: crash}[past == 0] },
		"one garbled part": func(past int) error { return map[bool]error{true: errGarbled}[past == 0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEachStep(t, func(s *oldSeries, past func() int) {
				if s.encrypt(s.by(func(string) error { return fault(past()) })) == nil {
					s.isEncrypted()
				}
				s.isWhole(s.r)
				must(t, s.encrypt(s.r))
				s.isEncrypted()
				s.isWhole(s.r)
			})
		})
	}
}

func TestEncryptionDisturbsNoOtherWork(t *testing.T) {
	for name, work := range map[string]func(s *oldSeries, r *Repository){
		"a restore":     (*oldSeries).isWhole,
		"a second host": func(s *oldSeries, r *Repository) { must(s.t, s.encrypt(r)) },
		"the sweep of a restored log": func(s *oldSeries, r *Repository) {
			must(s.t, sweep(s.t, r, s.manifests[0]))
			s.manifests, s.disks = s.manifests[1:], s.disks[1:]
		},
		"the next snapshot": func(s *oldSeries, r *Repository) {
			next, _ := take(s.t, r, 4, s.manifests[2], s.disks[2])
			s.manifests, s.disks = append(s.manifests, next), append(s.disks, s.disks[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEachStep(t, func(s *oldSeries, past func() int) {
				work(s, s.by(func(string) error {
					if past() == 0 {
						_ = s.encrypt(s.r) // It fails if the sweep has taken one that it was told to keep.
					}
					return nil
				}))
				s.isWhole(s.r)
				must(t, s.encrypt(s.r))
				s.isEncrypted()
				s.isWhole(s.r)
			})
		})
	}
}

func TestEncryptionGivesWayBeforeEachSegmentEvenToTheDeletionOfItsSeries(t *testing.T) {
	const segments = 3 * 2
	for nth := 1; nth <= segments; nth++ {
		s, yields := newOldSeries(t, openInMemory()), 0
		r := *s.r
		r.Yield = func(context.Context) error {
			if yields++; yields == nth {
				return sweep(t, s.r, s.manifests[2])
			}
			return nil
		}
		err := s.encrypt(&r)
		if left := s.r.Backend.(*inMemory).objects; yields < nth || len(left) != 1 {
			t.Fatalf("after %d turns it gave %v, and left %v", yields, err, slices.Sorted(maps.Keys(left)))
		}
	}
}

func TestEncryptionLeavesOnlyWhatIsDamagedAndTakesThatOnceItIsMended(t *testing.T) {
	for i := range 12 {
		s := newOldSeries(t, openInMemory())
		objects := s.r.Backend.(*inMemory).objects
		key := slices.Sorted(maps.Keys(objects))[1+i] // The first is the mark.
		sound := objects[key]
		objects[key] = sound[:len(sound)-1]
		if err := s.encrypt(s.r); err == nil || !bytes.Equal(objects[key], sound[:len(sound)-1]) || len(s.plain()) > 6 {
			t.Fatalf("with %s damaged it gave %v, and left %v", key, err, s.plain())
		}
		objects[key] = sound
		s.isWhole(s.r)
		must(t, s.encrypt(s.r))
		s.isEncrypted()
		s.isWhole(s.r)
	}
}

// playOldSeries ends with the series deleted.
func playOldSeries(t *testing.T, at vm.Location) {
	s := newOldSeries(t, openSigned(t, vm.Location{Address: at.Address}, signerOf(at)))
	keyless := *s.r
	keyless.Keyring = KeyringOf(func() (signing.RootKey, error) { return rootKey, os.ErrNotExist })
	s.isWhole(&keyless)
	must(t, s.encrypt(s.r))
	s.isEncrypted()
	s.isWhole(s.r)
	fourth := s.disks[2].with(700, 11)
	stored, err := s.r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 4, Parent: s.manifests[2]}, fourth)
	if err != nil || stored.ParentDamaged || stored.SentBytes > stored.Bytes/2 {
		t.Fatalf("the next snapshot is %+v: %v", stored, err)
	}
	s.manifests, s.disks = append(s.manifests, vm.Object{Writer: 4, Sum: stored.Sum}), append(s.disks, fourth)
	for len(s.manifests) > 0 {
		must(t, sweep(t, s.r, s.manifests[0], s.manifests[1:]...))
		s.manifests, s.disks = s.manifests[1:], s.disks[1:]
		s.isWhole(s.r)
	}
}

func TestAnOldSeriesIsEncryptedAndGoesOn(t *testing.T) {
	t.Run("in a folder", func(t *testing.T) { playOldSeries(t, vm.Location{Address: t.TempDir()}) })
	for _, versioned := range []bool{false, true} {
		t.Run(fmt.Sprint("with versioning ", versioned), func(t *testing.T) {
			b := repositorytest.NewBucket(t)
			b.Versioned = versioned
			playOldSeries(t, b.Location)
			if left := b.Keys(); len(left) != 1 {
				t.Errorf("%v are left", left)
			}
		})
	}
}
