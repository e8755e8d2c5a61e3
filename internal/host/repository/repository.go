// Package repository keeps snapshots in a bucket or a folder. It decides nothing: the log says what to take, and what to keep.
//
//	marks/MARK                         shows a host that this is the cluster's repository
//	TENANT/SERIES/manifests/OBJECT     lists the indexes of one snapshot
//	TENANT/SERIES/SEGMENT/OBJECT       a chunk of one segment of the disk, or an index that lists that segment's chunks
//
// Each object is one block of Snappy, and is named by its writer and a checksum. So no name ever gets other content.
// Chunks and indexes are also sealed. All three are then encrypted, under keys that the repository does not hold.
package repository

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// Backend holds objects by their keys, which are paths. Its methods may run at the same time.
type Backend interface {
	// Put returns once the object is durable, and is known to have arrived as it was sent.
	Put(ctx context.Context, key string, data []byte) error
	// Get reads as much of an object as fits. It fails with fs.ErrNotExist only if it is sure that there is none.
	Get(ctx context.Context, key string, into []byte) (n int, _ error)
	// List returns the names of a folder's objects, and of the folders in it, in any order. A missing folder is empty.
	List(ctx context.Context, dir string) ([]string, error)
	// Delete removes an object, and those of its versions that Remains has shown. It succeeds if there is none, and only Remains shows that it has had its effect.
	Delete(ctx context.Context, key string) error
	// Remains is List for all that still takes room, or could come back. A name that it lacks is gone for good.
	Remains(ctx context.Context, dir string) ([]string, error)
	Close() error
}

// Repository reads and writes snapshots. Its errors name no address and no path, since tenants see them: see Detail.
type Repository struct {
	Backend
	// Workers is how many objects one call has on their way at a time. Each takes one or two chunks of memory.
	Workers int
	Geometry
	Keyring *Keyring
	// Yield, if set, is called between the segments of a series that is being encrypted, while no write is on its way.
	Yield func(context.Context) error
	// retryFor is how long a passing fault of one request is sat out.
	retryFor time.Duration
	// hasty gives a request up sooner if the repository answers others. mark is the key that Check has found, and so can always be asked for.
	hasty bool
	mark  string
}

// Geometry is how disks are cut up. Only tests and the simulation have another than Open gives, which is part of the stored format.
type Geometry struct {
	// ChunkBytes is the unit that snapshots share, and SegmentChunks how many of those one index lists.
	ChunkBytes, SegmentChunks int
}

func (g Geometry) segmentBytes() int64 { return int64(g.ChunkBytes) * int64(g.SegmentChunks) }

// Open makes nothing, since a folder that is missing may be a mount that is. Without a signer, a bucket needs its keys, and the caller sets the Keyring.
func Open(ctx context.Context, at vm.Location, sign signing.Signer) (_ *Repository, err error) {
	r := &Repository{Workers: 6, Keyring: KeyringBy(sign), retryFor: patience, Geometry: Geometry{ChunkBytes: 1 << 20, SegmentChunks: 1024}}
	if at.IsFolder() {
		r.Backend, err = openFolder(ctx, at.Address)
	} else {
		r.Backend, err = openBucket(at, sign)
	}
	r.Backend = &settling{Backend: r.Backend}
	return r, fault(errUnopened, ".", err)
}

func (r *Repository) put(ctx context.Context, key string, data []byte) error {
	return r.request(ctx, errUnwritten, key, func() error { return r.Put(ctx, key, data) })
}

// get reads as much of an object as fits. If it fails for lack of an answer, into must not be used again.
func (r *Repository) get(ctx context.Context, key string, into []byte) ([]byte, error) {
	var n int
	var absent bool
	err := r.request(ctx, ErrUnread, key, func() (err error) {
		n, err = r.Get(ctx, key, into[:cap(into)])
		absent = errors.Is(err, fs.ErrNotExist)
		return err
	})
	if absent {
		return nil, &faultError{said: errAbsent, key: key}
	}
	return into[:n], err
}

func (r *Repository) delete(ctx context.Context, key string) error {
	return r.request(ctx, errUnwritten, key, func() error { return r.Delete(ctx, key) })
}

// names lists a folder in order, by the backend's List or Remains.
func (r *Repository) names(ctx context.Context, list func(context.Context, string) ([]string, error), dir string) (names []string, _ error) {
	err := r.request(ctx, ErrUnread, dir, func() (err error) {
		names, err = list(ctx, dir)
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func manifestsDir(s vm.Series) string { return path.Join(s.Folder(), "manifests") }

func segmentDir(s vm.Series, segment int) string {
	return path.Join(s.Folder(), strconv.Itoa(segment))
}

func nameOf(o vm.Object) string { return fmt.Sprintf("%d-%x", o.Writer, o.Sum) }

func keyOf(dir string, o vm.Object) string { return path.Join(dir, nameOf(o)) }

// parseName takes the name of an object in either form, or of a file that was to become one. The Sum of an encrypted chunk or index is an HMAC.
func parseName(name string) (o vm.Object, ok bool) {
	name, _, _ = strings.Cut(name, ".")
	name = strings.TrimSuffix(name, encryptedSuffix)
	writer, sum, _ := strings.Cut(name, "-")
	version, _ := strconv.ParseUint(writer, 10, 64)
	decoded, _ := hex.DecodeString(sum)
	o.Writer = id.Version(version)
	copy(o.Sum[:], decoded)
	return o, nameOf(o) == name
}

// A buffer has room for any one object, both as it is and compressed.
type buffer struct{ plain, packed []byte }

func (g Geometry) newBuffer() *buffer { return &buffer{g.newPlain(), g.newPacked()} }

func (g Geometry) newPlain() []byte { return make([]byte, g.largestObject()) }

func (g Geometry) newPacked() []byte {
	return make([]byte, snappy.MaxEncodedLen(g.largestObject())+encryptionOverhead)
}

func (g Geometry) largestObject() int {
	const smallManifest = 2 << 10
	return max(g.ChunkBytes, smallManifest)
}

// write stores content under the seal that it is given, or under another if it has to try again. The entry that it returns has no place yet.
func (r *Repository) write(ctx context.Context, on shelf, writer id.Version, s seal, content []byte, b *buffer) (written entry, _ error) {
	err := r.request(ctx, errUnwritten, on.dir, func() error {
		if written != (entry{}) {
			s, b.packed = sealOf(s.Salt+1, content), r.newPacked() // The last attempt may still read the other.
		}
		packed := snappy.Encode(b.packed, content)
		s.toggle(packed)
		written = entry{Object: vm.Object{Writer: writer, Sum: sha256.Sum256(s.Key[:])}, Length: int64(len(packed)), Seal: s}
		e, err := r.envelopeOf(ctx, on, written.Object)
		if err != nil {
			return err
		}
		return r.Put(ctx, e.key, e.encrypt(packed))
	})
	return written, err
}

// read returns an object's content, which lies in the buffer.
func (r *Repository) read(ctx context.Context, on shelf, e entry, b *buffer) ([]byte, error) {
	packed, err := r.load(ctx, on, e.Object, b.packed)
	if err != nil {
		return nil, err
	}
	return unpack(on, e, packed, b.plain)
}

// unpack checks an object against its entry.
func unpack(on shelf, e entry, packed, into []byte) ([]byte, error) {
	e.Seal.toggle(packed)
	content, ok := decompress(packed, into)
	if !ok || !e.matches(content) {
		return nil, &faultError{said: ErrDamaged, key: keyOf(on.dir, e.Object)}
	}
	return content, nil
}

// decompress takes no more memory than it is given, whatever length a damaged object claims.
func decompress(packed, into []byte) (content []byte, ok bool) {
	if length, err := snappy.DecodedLen(packed); err != nil || length > len(into) {
		return nil, false
	}
	content, err := snappy.Decode(into, packed)
	return content, err == nil
}
