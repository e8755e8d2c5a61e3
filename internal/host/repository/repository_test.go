package repository

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository/repositorytest"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

const mib = 1 << 20

var series = vm.Series{Tenant: 7, First: 1}

var rootKey signing.RootKey

func keyringOf(rootKey signing.RootKey) *Keyring {
	return KeyringOf(func() (signing.RootKey, error) { return rootKey, nil })
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fails(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) || strings.Contains(err.Error(), "/") || strings.Contains(err.Error(), "127.") {
		t.Fatalf("got the error %v, and want one with %q and with no path or address", err, words)
	}
}

type memory []byte

func (m memory) Size() int64 { return int64(len(m)) }

func (m memory) ReadData(p []byte, at int64) (bool, error) { return copy(p, m[at:]) > 0, nil }

// with returns a copy that has random bytes in a range.
func (m memory) with(at, length int) memory {
	m = slices.Clone(m)
	_, _ = rand.NewChaCha8([32]byte{byte(at / mib), byte(length)}).Read(m[at:][:length])
	return m
}

// someDisk has three segments, of which the second is empty. It ends in part of a cluster.
func someDisk() memory { return make(memory, 10*mib+512).with(100, 3*mib).with(9*mib, mib+512) }

// signerOf signs as a controller does for a host that marks the repository, and works on the series.
func signerOf(at vm.Location) signing.Signer {
	granted := []string{vm.MarksFolder, series.Folder() + "/"}
	return func(_ context.Context, r signing.Request) (signing.Answer, error) {
		if r.Keys != nil {
			return signing.Answer{Keys: rootKey.For(*r.Keys)}, nil
		}
		return signing.Sign(at, vm.RepositoryRights{Read: granted, Write: granted}, r), nil
	}
}

func open(t testing.TB, at vm.Location) *Repository { return openSigned(t, at, nil) }

func openSigned(t testing.TB, at vm.Location, sign signing.Signer) *Repository {
	r, err := Open(t.Context(), at, sign)
	must(t, err)
	t.Cleanup(func() { r.Close() })
	r.SegmentChunks = 4
	if sign == nil {
		r.Keyring = keyringOf(rootKey)
	}
	return r
}

func take(t *testing.T, r *Repository, writer id.Version, parent vm.Object, disk memory) (_ vm.Object, sentMiB int64) {
	t.Helper()
	stored, err := r.Take(t.Context(), vm.SnapshotOrder{SnapshotJob: vm.SnapshotJob{ID: id.Snapshot(writer)}, Series: series, Writer: writer, Parent: parent}, disk)
	must(t, err)
	if stored.ParentDamaged {
		t.Error("a sound parent is blamed")
	}
	return vm.Object{Writer: writer, Sum: stored.Sum}, (stored.SentBytes + mib/2) / mib
}

// restore goes by way of a qcow2 file.
func restore(t *testing.T, r *Repository, manifest vm.Object) (memory, error) {
	file, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	must(t, err)
	defer file.Close()
	s, err := r.Snapshot(t.Context(), vm.SnapshotRef{Series: series, Manifest: manifest})
	if err == nil {
		err = s.AsQcow2(t.Context(), 0, func(flat *diskfile.Flat) error { _, err := flat.WriteTo(file); return err })
	}
	if err != nil {
		return nil, err
	}
	disk, err := diskfile.Open(file, nil)
	must(t, err)
	read := make(memory, disk.Size())
	_, err = disk.ReadData(read, 0)
	return read, err
}

func holds(t *testing.T, r *Repository, manifest vm.Object, want memory) {
	t.Helper()
	if got, err := restore(t, r, manifest); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the snapshot of writer %d does not read as its disk did: %v", manifest.Writer, err)
	}
}

func sweep(t *testing.T, r *Repository, of vm.Object, kept ...vm.Object) error {
	return r.Sweep(t.Context(), vm.SnapshotOrder{Series: series, Writer: of.Writer}, kept)
}

// playSeries takes three snapshots, and deletes them from the middle outwards.
func playSeries(t *testing.T, at vm.Location, mark uint64) {
	r := openSigned(t, vm.Location{Address: at.Address}, signerOf(at))
	fails(t, r.Check(t.Context(), mark), "lacks this cluster's mark")
	must(t, errors.Join(r.Mark(t.Context(), mark), r.Check(t.Context(), mark), r.checkWritable(t.Context())))
	disks := []memory{someDisk(), someDisk().with(mib+5, 10), someDisk().with(mib+5, 10)}
	clear(disks[2][8*mib:])
	var taken [3]vm.Object
	for i, wantSent := range []int64{4, 1, 0} {
		var sent int64
		taken[i], sent = take(t, r, id.Version(i+9), taken[max(0, i-1)], disks[i])
		if sent != wantSent {
			t.Errorf("snapshot %d sent %d MiB, want %d", i, sent, wantSent)
		}
	}
	var found []id.Snapshot
	for f, err := range open(t, at).Find(t.Context()) {
		must(t, err)
		found = append(found, f.ID)
	}
	if len(found) != 3 {
		t.Errorf("found the snapshots %v", found)
	}
	holds(t, r, taken[1], disks[1])
	must(t, sweep(t, r, taken[1], taken[0], taken[2]))
	holds(t, r, taken[0], disks[0])
	must(t, sweep(t, r, taken[0])) // A restored log does not know of the third.
	holds(t, r, taken[2], disks[2])
	must(t, sweep(t, r, taken[2]))
	for _, dir := range []string{manifestsDir(series), segmentDir(series, 0), segmentDir(series, 2)} {
		if left, err := r.Remains(t.Context(), dir); err != nil || len(left) > 0 {
			t.Errorf("%s still has %v: %v", dir, left, err)
		}
	}
}

func TestASeriesInAFolder(t *testing.T) {
	dir := t.TempDir()
	playSeries(t, vm.Location{Address: dir}, 5)
	if _, err := os.Stat(filepath.Join(dir, series.Tenant.String())); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the tenant's folder is left: %v", err)
	}
	_, err := Open(t.Context(), vm.Location{Address: filepath.Join(dir, "missing")}, nil)
	fails(t, err, "no such file or directory")
}

func TestASeriesInABucket(t *testing.T) {
	at := repositorytest.Seaweed(t)
	playSeries(t, at, 5)

	playOldSeries(t, at)

	left := repositorytest.KeepVersions(t, at)
	playSeries(t, at, 7)
	playOldSeries(t, at)
	if left := slices.Compact(left()); !slices.Equal(left, []string{markKey(1), markKey(5), markKey(7)}) {
		t.Errorf("a bucket with versioning still has %v", left)
	}

	wrongKey, wrongBucket := at, at
	wrongKey.SecretKey, wrongBucket.Address = "wrong", strings.Replace(at.Address, "snapshots", "other", 1)
	fails(t, open(t, wrongKey).Check(t.Context(), 5), "SignatureDoesNotMatch")
	fails(t, open(t, wrongBucket).Check(t.Context(), 5), "NoSuchBucket")

	server, _ := url.Parse(at.Address)
	flipsABit := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = server.Scheme, server.Host
		if r.In.Method == http.MethodPut {
			body, _ := io.ReadAll(r.Out.Body)
			body[len(body)/2] ^= 1
			r.Out.Body = io.NopCloser(bytes.NewReader(body))
		}
	}})
	defer flipsABit.Close()
	at.Address = flipsABit.URL + server.Path
	fails(t, open(t, at).Mark(t.Context(), 6), "Digest")
}

// rottenBeneath returns an object's file as it would be if its host's memory had failed before it was encrypted.
func rottenBeneath(t *testing.T, r *Repository, file string) []byte {
	for _, chunks := range []bool{false, true} {
		stored, err := os.ReadFile(file)
		must(t, err)
		e, err := r.envelopeOf(t.Context(), shelf{series: series, chunks: chunks}, vm.Object{Writer: 1})
		must(t, err)
		_, inSeries, _ := strings.Cut(file, series.Folder())
		e.key = series.Folder() + inSeries
		if packed, err := e.decrypt(stored); err == nil {
			return e.encrypt(memory(packed).with(20, 9))
		}
	}
	t.Fatalf("no key opens %s", file)
	return nil
}

func TestDamageToAnyObjectIsFound(t *testing.T) {
	dir := t.TempDir()
	r := open(t, vm.Location{Address: dir})
	manifest, _ := take(t, r, 1, vm.Object{}, make(memory, 5*mib).with(0, 100).with(4*mib, 101))
	files, _ := filepath.Glob(filepath.Join(dir, "*/*/*/*"))
	if len(files) != 5 {
		t.Fatal(files)
	}
	for i, file := range files {
		sound, err := os.ReadFile(file)
		must(t, err)
		other, err := os.ReadFile(files[(i+1)%len(files)])
		must(t, err)
		for _, damaged := range [][]byte{memory(sound).with(20, 9), rottenBeneath(t, r, file), sound[:len(sound)-1], other, {}, nil} {
			must(t, os.WriteFile(file, damaged, 0o600))
			if damaged == nil {
				must(t, os.Remove(file))
			}
			if _, err := restore(t, r, manifest); vm.SignsOf(err) != vm.SnapshotDamaged {
				t.Fatalf("with %d bytes in %s, the restore gave %v", len(damaged), file, err)
			}
		}
		must(t, os.WriteFile(file, sound, 0o600))
	}
}

func TestAChildSendsWhatItsParentHasLost(t *testing.T) {
	disk := make(memory, 2*mib).with(0, 100)
	for name, c := range map[string]struct {
		spoil func(file string) error
		// An object that only cannot be read may be sound, so its snapshot is not blamed.
		blamed bool
	}{
		"cut short": {func(file string) error { return os.Truncate(file, 10) }, true},
		"gone":      {os.Remove, true},
		"rotten": {func(file string) error {
			sound, err := os.ReadFile(file)
			return errors.Join(err, os.WriteFile(file, memory(sound).with(20, 9), 0o600))
		}, true},
		"rotten beneath its encryption": {func(file string) error {
			return os.WriteFile(file, rottenBeneath(t, openInMemory(), file), 0o600)
		}, true},
		"unreadable": {func(file string) error { return errors.Join(os.Remove(file), os.Mkdir(file, 0o700)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			for lost := range 3 {
				dir := t.TempDir()
				r := open(t, vm.Location{Address: dir})
				parent, _ := take(t, r, 1, vm.Object{}, disk)
				files, _ := filepath.Glob(filepath.Join(dir, "*/*/*/*"))
				must(t, c.spoil(files[lost]))
				stored, err := r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 2, Parent: parent}, disk)
				must(t, err)
				holds(t, r, vm.Object{Writer: 2, Sum: stored.Sum}, disk)
				if stored.ParentDamaged != c.blamed {
					t.Errorf("with %s spoilt, the parent is blamed: %v", files[lost], stored.ParentDamaged)
				}
			}
		})
	}
}

func TestASweepDeletesNothingWhileAKeptManifestIsAway(t *testing.T) {
	dir := t.TempDir()
	r := open(t, vm.Location{Address: dir})
	first, _ := take(t, r, 1, vm.Object{}, someDisk())
	second, _ := take(t, r, 2, first, someDisk())
	file, away := path.Join(dir, manifestsDir(series), nameOf(second)+encryptedSuffix), path.Join(dir, "away")
	must(t, os.Rename(file, away))
	fails(t, sweep(t, r, first, second), vm.KeptDamagedError(second.Writer).Error())
	must(t, os.Rename(away, file))
	holds(t, r, second, someDisk())
}

func TestAFolderThatIsReplacedGetsNoWrites(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	must(t, os.Mkdir(dir, 0o700))
	r := open(t, vm.Location{Address: dir})
	must(t, errors.Join(os.Rename(dir, dir+".real"), os.Mkdir(dir, 0o700)))
	manifest, _ := take(t, r, 1, vm.Object{}, someDisk())
	holds(t, open(t, vm.Location{Address: dir + ".real"}), manifest, someDisk())
}

// fullAfter is a backend that has room for so many objects.
type fullAfter struct {
	Backend
	room chan struct{}
}

func (f fullAfter) Put(ctx context.Context, key string, data []byte) error {
	select {
	case f.room <- struct{}{}:
		return f.Backend.Put(ctx, key, data)
	default:
		return &fs.PathError{Op: "write", Path: key, Err: syscall.ENOSPC}
	}
}

func TestASnapshotFailsIfAnyObjectIsNotStored(t *testing.T) {
	for room := range 5 {
		r := open(t, vm.Location{Address: t.TempDir()})
		r.Backend = fullAfter{r.Backend, make(chan struct{}, room)}
		_, err := r.Take(t.Context(), vm.SnapshotOrder{Series: series, Writer: 1}, make(memory, 5*mib).with(0, 100).with(4*mib, 100))
		fails(t, err, "the snapshot repository cannot be written: no space left on device")
	}
}

func TestACallThatHangsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := abandonable(t.Context(), mountAt(t.TempDir()), func() (int, error) { time.Sleep(time.Hour); return 0, nil })
		fails(t, fault(ErrUnread, "key", err), "no answer for 30s")
		time.Sleep(time.Hour)
	})
}

func TestAWatchNoticesAMountThatGoesAndDoesNotMarkWhatIsBeneath(t *testing.T) {
	withNoChild(t)
	dir := filepath.Join(t.TempDir(), "mount")
	must(t, os.Mkdir(dir, 0o700))
	synctest.Test(t, func(t *testing.T) {
		w := Watch{Log: slog.New(slog.DiscardHandler)}
		work := &vm.SnapshotWork{Repository: vm.Repository{Location: vm.Location{Address: dir}, Mark: 1, Version: 3}, Marks: true}
		finds := func(after time.Duration, problem string) {
			t.Helper()
			time.Sleep(after + time.Second)
			w.Status(t.Context(), work)
			synctest.Wait()
			if got := w.Status(t.Context(), work); got != (vm.RepositoryStatus{Version: 3, Problem: problem}) {
				t.Fatalf("it found %+v, want %q", got, problem)
			}
		}
		finds(0, "")
		must(t, errors.Join(os.Rename(dir, dir+".real"), os.Mkdir(dir, 0o700)))
		finds(lookEvery, errUnmarked.Error())
		must(t, errors.Join(os.Remove(dir), os.Rename(dir+".real", dir)))
		finds(lookAgain, "")
	})
}
