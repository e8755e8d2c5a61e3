package wire

import (
	"crypto/sha256"

	"golang.org/x/crypto/chacha20poly1305"
)

// The edits of a tenant that most hosts hold go to a rack once, and the relay hands a copy on with each update.
// They are sealed under their own hash, which each update carries. So no host that can read them can forge them for another.

var onlyNonce [chacha20poly1305.NonceSize]byte

// SealShared appends edits to b, and returns their key. The secret keeps an outsider from testing a guess at them.
func SealShared(b []byte, secret Key, edits []byte) ([]byte, Key) {
	start := len(b)
	b = append(append(b, secret[:]...), edits...)
	key := Key(sha256.Sum256(b[start:]))
	aead, _ := chacha20poly1305.New(key[:]) // the length is valid
	return aead.Seal(b[:start], onlyNonce[:], b[start:], nil), key
}

// OpenShared returns the edits, or false if they are not those of the key. It overwrites what is sealed.
func OpenShared(key Key, sealed []byte) ([]byte, bool) {
	aead, _ := chacha20poly1305.New(key[:])
	text, err := aead.Open(sealed[:0], onlyNonce[:], sealed, nil)
	if err != nil || len(text) < len(key) || sha256.Sum256(text) != key {
		return nil, false
	}
	return text[len(key):], true
}

// ForShared derives, from an epoch's key, the secret of SealShared.
func (k Key) ForShared() Key { return k.derive("shared", 0, nil) }
