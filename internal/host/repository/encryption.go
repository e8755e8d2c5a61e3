package repository

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// Every object is stored under AES-256-GCM, with a key that belongs to its series and its writer, and that the repository does not hold.
// A checksum would let a reader confirm a guess at the data, so the names of chunks and indexes have an HMAC in its place.

const (
	encryptedSuffix = "-enc"
	// encryptionOverhead is a nonce and a tag.
	encryptionOverhead = 12 + 16
)

// ErrNoKey says nothing of the repository, which has not been asked.
var ErrNoKey = errors.New("the key to the snapshot is not given")

// A Keyring fetches keys at their first use, and keeps them only in memory.
type Keyring struct {
	fetch func(context.Context, signing.KeyRequest) (signing.Keys, error)
	known sync.Map
}

// KeyringOf opens every snapshot of a cluster. It asks for the root only when it meets one that is encrypted.
func KeyringOf(root func() (signing.RootKey, error)) *Keyring {
	root = sync.OnceValues(root)
	return &Keyring{fetch: func(_ context.Context, q signing.KeyRequest) (signing.Keys, error) {
		key, err := root()
		return key.For(q), err
	}}
}

// KeyringBy asks the controllers.
func KeyringBy(sign signing.Signer) *Keyring {
	return &Keyring{fetch: func(ctx context.Context, q signing.KeyRequest) (signing.Keys, error) {
		switch answer, err := sign(ctx, signing.Request{Keys: &q}); {
		case err != nil:
			return signing.Keys{}, passingError{errUnsigned}
		case answer.Refusal != "":
			return signing.Keys{}, cause(answer.Refusal)
		default:
			return answer.Keys, nil
		}
	}}
}

func (r *Repository) keysOf(ctx context.Context, s vm.Series, writer id.Version) (keys signing.Keys, _ error) {
	q := signing.KeyRequest{Series: s, Writer: writer}
	if known, ok := r.Keyring.known.Load(q); ok {
		return known.(signing.Keys), nil
	}
	err := r.request(ctx, ErrNoKey, s.Folder(), func() (err error) {
		keys, err = r.Keyring.fetch(ctx, q)
		return err
	})
	if err == nil {
		r.Keyring.known.Store(q, keys)
	}
	return keys, err
}

// A shelf is where objects of one kind are stored.
type shelf struct {
	series vm.Series
	dir    string
	chunks bool
	// plain says that its objects may be stored as before release 0.6.0, with no encryption.
	plain bool
}

// Only a manifest can tell whether its own snapshot is plain.
func manifestsOf(s vm.Series) shelf { return shelf{series: s, dir: manifestsDir(s), plain: true} }

func indexesIn(s vm.Series, segment int, plain bool) shelf {
	return shelf{series: s, dir: segmentDir(s, segment), plain: plain}
}

// forChunks returns the shelf of the chunks that these indexes list.
func (s shelf) forChunks() shelf {
	s.chunks = true
	return s
}

// encryptedKey is where an object is stored. A manifest keeps its checksum in its name, so that a listing leads to it.
func (r *Repository) encryptedKey(ctx context.Context, on shelf, o vm.Object) (string, error) {
	if on.dir != manifestsDir(on.series) {
		keys, err := r.keysOf(ctx, on.series, o.Writer)
		if err != nil {
			return "", err
		}
		secret := keys.Tables.Derive("names")
		mac := hmac.New(sha256.New, secret[:])
		mac.Write([]byte(keyOf(on.dir, o)))
		mac.Sum(o.Sum[:0])
	}
	return keyOf(on.dir, o) + encryptedSuffix, nil
}

// An envelope encrypts and decrypts one object in place. It binds the object to its key in the repository.
type envelope struct {
	aead cipher.AEAD
	key  string
}

func (r *Repository) envelopeOf(ctx context.Context, on shelf, o vm.Object) (e envelope, _ error) {
	keys, err := r.keysOf(ctx, on.series, o.Writer)
	if err != nil {
		return e, err
	}
	secret := keys.Tables.Derive("content")
	if on.chunks {
		if secret = keys.Chunks; secret == (signing.Key{}) {
			return e, fmt.Errorf("%w: its work needs no data", ErrNoKey)
		}
	}
	block, err := aes.NewCipher(secret[:])
	if err == nil {
		e.aead, err = cipher.NewGCMWithRandomNonce(block)
	}
	if err == nil {
		e.key, err = r.encryptedKey(ctx, on, o)
	}
	return e, err
}

func (e envelope) encrypt(packed []byte) []byte {
	return e.aead.Seal(packed[:0], nil, packed, []byte(e.key))
}

func (e envelope) decrypt(stored []byte) ([]byte, error) {
	packed, err := e.aead.Open(stored[:0], nil, stored, []byte(e.key))
	if err != nil {
		return nil, &faultError{said: ErrLocked, key: e.key}
	}
	return packed, nil
}

// store overwrites packed.
func (r *Repository) store(ctx context.Context, on shelf, o vm.Object, packed []byte) error {
	e, err := r.envelopeOf(ctx, on, o)
	if err != nil {
		return err
	}
	return r.put(ctx, e.key, e.encrypt(packed))
}

// load returns what store was given.
func (r *Repository) load(ctx context.Context, on shelf, o vm.Object, into []byte) ([]byte, error) {
	packed, _, err := r.loadEither(ctx, on, o, into)
	return packed, err
}

// loadEither also says which form it has found. A plain object is deleted only once it is stored anew, so in this order no read misses both.
func (r *Repository) loadEither(ctx context.Context, on shelf, o vm.Object, into []byte) (packed []byte, plain bool, err error) {
	if on.plain {
		if packed, err = r.get(ctx, keyOf(on.dir, o), into); !errors.Is(err, errAbsent) {
			return packed, true, err
		}
	}
	e, err := r.envelopeOf(ctx, on, o)
	if err == nil {
		packed, err = r.get(ctx, e.key, into)
	}
	if err == nil {
		packed, err = e.decrypt(packed)
	}
	return packed, false, err
}
