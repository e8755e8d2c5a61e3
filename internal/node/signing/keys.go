package signing

import (
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// Key is a secret that no log line may show. The texts from which keys are derived are part of the repository's format, and never change.
type Key [32]byte

func (Key) String() string { return "(secret)" }

// Derive returns a key for one purpose, which tells nothing of this key, or of those for other purposes.
func (k Key) Derive(purpose string) Key {
	derived, err := hkdf.Key(sha256.New, k[:], nil, purpose, len(k))
	if err != nil {
		panic(err) // Only another length fails.
	}
	return Key(derived)
}

// RootKey opens all of a cluster's snapshots. No host ever has it.
type RootKey struct{ key Key }

// RootKeyOf derives it from the authority's key, so every controller has it, and so has every backup that the cluster has ever made.
func RootKeyOf(authority *pki.Authority) (RootKey, error) {
	parsed, err := pki.ParseKey(authority.KeyPEM())
	private, ok := parsed.(*ecdsa.PrivateKey)
	if !ok {
		return RootKey{}, errors.Join(errors.New("the authority's key is not one of ECDSA"), err)
	}
	scalar, err := private.Bytes()
	if err != nil {
		return RootKey{}, err
	}
	return RootKey{Key(scalar).Derive("palisade snapshots")}, nil
}

const rootKeyPrefix = "palisade-snapshot-key-"

// Text is the form in which an operator keeps it. That ends in a checksum.
func (r RootKey) Text() string {
	check := r.key.Derive("checksum")
	return fmt.Sprintf("%s%x%x", rootKeyPrefix, r.key[:], check[:4])
}

// ParseRootKey reads what Text wrote, in any case and with any spaces.
func ParseRootKey(text string) (r RootKey, _ error) {
	text = strings.ToLower(strings.Join(strings.Fields(text), ""))
	digits, ok := strings.CutPrefix(text, rootKeyPrefix)
	if !ok {
		return r, errors.New("that is neither a backup nor a key, which begins with " + rootKeyPrefix)
	}
	decoded, _ := hex.DecodeString(digits) // The comparison finds any fault.
	copy(r.key[:], decoded)
	if r.Text() != text {
		return RootKey{}, errors.New("the key does not match its checksum, so it is mistyped or cut short")
	}
	return r, nil
}

// KeyRequest names the objects that one snapshot has written, or is to write.
type KeyRequest struct {
	Series vm.Series  `cbor:"1,keyasint"`
	Writer id.Version `cbor:"2,keyasint"`
}

// Keys open those objects, and no others.
type Keys struct {
	// Tables is for manifests and indexes.
	Tables Key `cbor:"1,keyasint"`
	// Chunks is for the disk's data. It is zero for a host that only sweeps.
	Chunks Key `cbor:"2,keyasint"`
}

// For returns both keys.
func (r RootKey) For(q KeyRequest) Keys {
	writer := r.key.Derive(fmt.Sprintf("%s/%d", q.Series.Folder(), uint64(q.Writer)))
	return Keys{Tables: writer.Derive("tables"), Chunks: writer.Derive("chunks")}
}

// Give answers a host with the keys that its present work needs.
func (r RootKey) Give(rights vm.RepositoryRights, q KeyRequest) Answer {
	may, works := rights.Keys[q.Series]
	if !works || q.Writer > may.Tables {
		return Answer{Refusal: noRight}
	}
	keys := r.For(q)
	if q.Writer > may.Chunks {
		keys.Chunks = Key{}
	}
	return Answer{Keys: keys}
}
