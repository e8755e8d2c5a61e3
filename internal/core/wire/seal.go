// Package wire is the protocol between hosts and replicas, and among hosts. It does no I/O.
//
// Updates, acknowledgements and requests for a lease are sealed datagrams. Any of them may be lost,
// repeated, reordered or replayed without harm. What does not fit in one is pulled, in as many as it takes.
package wire

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"reflect"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

var le = binary.LittleEndian

// Kind is a datagram's first byte. It gives the direction too. A new format takes new kinds.
type Kind byte

// The kinds of datagram. Those from KindVia to KindPing are not sealed: they carry sealed ones, or nothing.
const (
	KindUpdate   Kind = 0x70 + iota // replica to host
	KindAck                         // host to replica
	KindBundle                      // replica to relay
	KindAsk                         // host to witness
	KindVouch                       // witness to host
	KindReceipt                     // witness to host
	KindPull                        // host to replica
	KindParts                       // replica to host
	KindVia                         // between a relay and a host, either way
	KindGathered                    // relay to replica
	KindUnknown                     // replica to host: it could not open a datagram, so the host should ask for its keys
	KindPing                        // host to replica, which sends it back after a read, and so shows that it can give the host its keys
	KindBorrow                      // host to lender
	KindLent                        // lender to host
	KindInquiry                     // host to host, not sealed: where is a controller?
	KindReferral                    // host to host, not sealed: the answer
	KindSummons                     // leader to witness, not sealed, and only this byte: a controller is here
	KindReport                      // host to replica
	KindRequest                     // host to replica: an Ack with a Request
	KindGrant                       // replica to host
)

// A sealed datagram is its kind, the host, three zeros, the sender's salt and counter, the body, and the tag.
// That header is the nonce, and is thereby authenticated too.
const headerSize, tagSize = chacha20poly1305.NonceSizeX, chacha20poly1305.Overhead

// MaxDatagram is the size that no datagram exceeds. The kernel splits the few that exceed the link's MTU.
const MaxDatagram = 56 << 10

// KindOf returns a datagram's kind, or zero.
func KindOf(datagram []byte) Kind {
	if len(datagram) == 0 {
		return 0
	}
	return Kind(datagram[0])
}

// HostOf returns the host whose key a sealed datagram claims to be under, or zero.
func HostOf(datagram []byte) id.Host {
	if len(datagram) < headerSize+tagSize {
		return 0
	}
	return id.Host(le.Uint32(datagram[1:]))
}

// Key is a secret that two parties share.
type Key [32]byte

func (k Key) derive(purpose string, n uint64, more []byte) Key {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append(le.AppendUint64([]byte(purpose), n), more...))
	return Key(mac.Sum(nil))
}

// EpochKey is the root of an epoch's keys, so that no datagram means anything in another.
func EpochKey(secret [32]byte, epoch id.Epoch) Key {
	return Key(secret).derive("epoch", uint64(epoch), nil)
}

// ForHost derives, from an epoch's key, the one between a host and the replicas. It ends with the host's enrolment.
func (k Key) ForHost(h id.Host, enrolled [32]byte) Key {
	return k.derive("host", uint64(h), enrolled[:])
}

// TunnelSecret derives the one that was drawn at a version of an epoch. It is never zero.
func TunnelSecret(secret [32]byte, epoch id.Epoch, drawn id.Version) policy.Secret {
	k := EpochKey(secret, epoch).derive("tunnel", uint64(drawn), nil)
	return policy.Secret(max(le.Uint64(k[:]), 1))
}

// ForWitness derives, from an epoch's key, the one that a host checks requests with when it is a witness.
func (k Key) ForWitness(h id.Host) Key { return k.derive("witness", uint64(h), nil) }

// ForAsker derives, from a witness's key, the one that it shares with one host.
func (k Key) ForAsker(h id.Host) Key { return k.derive("asker", uint64(h), nil) }

// Sender is one start of a process. It has a salt of its own and counts its datagrams, so no nonce repeats.
type Sender struct {
	Salt    uint64 // random
	counter uint64
}

// Channel seals and opens datagrams under one key, which is one host's. Only one of a Sender's channels may seal at a time.
//
// The cipher is XChaCha20-Poly1305. Copies of a channel share its state, and only one of them may open at a time.
type Channel struct{ keys *channelKeys }

type channelKeys struct {
	sender           *Sender
	host             id.Host
	sealing, opening subkey
	key              Key
}

// subkey is what the cipher derives from a key and the start of a nonce: the kind, the host and the salt. That
// is a third of the cost of a short datagram, and nearly every one starts as the last did, so the latest is kept.
type subkey struct {
	prefix [16]byte
	aead   cipher.AEAD
	nonce  [chacha20poly1305.NonceSize]byte
	// first is the first byte of aead, which the library keeps elsewhere in the heap.
	first *byte
}

// cipherFor returns the cipher and the nonce that a datagram's header comes to.
func (s *subkey) cipherFor(key *Key, header []byte) (cipher.AEAD, []byte) {
	if prefix := [16]byte(header); prefix != s.prefix {
		derived, _ := chacha20.HChaCha20(key[:], prefix[:]) // the lengths are valid
		s.prefix = prefix
		s.aead, _ = chacha20poly1305.New(derived)
		s.first = (*byte)(reflect.ValueOf(s.aead).UnsafePointer())
	}
	copy(s.nonce[4:], header[len(s.prefix):headerSize])
	return s.aead, s.nonce[:]
}

// Channel returns the sender's end of a channel.
func (s *Sender) Channel(host id.Host, key Key) Channel {
	return Channel{&channelKeys{sender: s, host: host, key: key}}
}

// Peek brings the channel into the cache. The result means nothing, but the caller must use it.
func (c *Channel) Peek() uint64 {
	if c.keys == nil {
		return 0
	}
	return uint64(c.keys.host) + uint64(c.keys.opening.prefix[0]) + uint64(c.keys.key[0])
}

// PeekCipher follows Peek, and brings in the cipher that the next Seal, or else Open, is likely to use.
func (c *Channel) PeekCipher(toSeal bool) uint64 {
	if c.keys == nil {
		return 0
	}
	first := c.keys.opening.first
	if toSeal {
		first = c.keys.sealing.first
	}
	if first == nil {
		return 0
	}
	return uint64(*first)
}

// Body is a message that can be sealed.
type Body interface {
	kind() Kind
	appendTo([]byte) []byte
}

// Seal appends a message to b as a sealed datagram.
func (c *Channel) Seal(b []byte, m Body) []byte {
	k, start := c.keys, len(b)
	k.sender.counter++
	b = append(le.AppendUint32(append(b, byte(m.kind())), uint32(k.host)), 0, 0, 0)
	b = m.appendTo(le.AppendUint64(le.AppendUint64(b, k.sender.Salt), k.sender.counter))
	body := start + headerSize
	aead, nonce := k.sealing.cipherFor(&k.key, b[start:])
	return aead.Seal(b[:body], nonce, b[body:], nil)
}

// Open returns the body of a datagram, which it overwrites, or false if that was not sealed under the channel's key.
func (c *Channel) Open(datagram []byte) ([]byte, bool) {
	k := c.keys
	if k == nil || k.host == 0 || HostOf(datagram) != k.host {
		return nil, false
	}
	sealed := datagram[headerSize:]
	aead, nonce := k.opening.cipherFor(&k.key, datagram)
	body, err := aead.Open(sealed[:0], nonce, sealed, nil)
	return body, err == nil
}
