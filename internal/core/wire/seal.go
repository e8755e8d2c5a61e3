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

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

var le = binary.LittleEndian

// Kind is a datagram's first byte. It gives the direction too. A new format takes new kinds.
type Kind byte

// The kinds of datagram. The last four are not sealed: they carry sealed ones, or nothing.
const (
	KindUpdate   Kind = 0x30 + iota // replica to host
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
// The cipher is XChaCha20-Poly1305, which derives a key from each nonce's kind, host and salt. So a channel
// is 32 bytes whoever it hears from, and thousands of them stay in the cache.
type Channel struct {
	aead   cipher.AEAD
	sender *Sender
	host   id.Host
}

// Channel returns the sender's end of a channel.
func (s *Sender) Channel(host id.Host, key Key) Channel {
	aead, _ := chacha20poly1305.NewX(key[:]) // the length is valid
	return Channel{aead, s, host}
}

// Body is a message that can be sealed.
type Body interface {
	kind() Kind
	appendTo([]byte) []byte
}

// Seal appends a message to b as a sealed datagram.
func (c *Channel) Seal(b []byte, m Body) []byte {
	c.sender.counter++
	start := len(b)
	b = append(le.AppendUint32(append(b, byte(m.kind())), uint32(c.host)), 0, 0, 0)
	b = m.appendTo(le.AppendUint64(le.AppendUint64(b, c.sender.Salt), c.sender.counter))
	body := start + headerSize
	return c.aead.Seal(b[:body], b[start:body], b[body:], nil)
}

// Open returns the body of a datagram, which it overwrites, or false if that was not sealed under the channel's key.
func (c *Channel) Open(datagram []byte) ([]byte, bool) {
	if c.host == 0 || HostOf(datagram) != c.host {
		return nil, false
	}
	sealed := datagram[headerSize:]
	body, err := c.aead.Open(sealed[:0], datagram[:headerSize], sealed, nil)
	return body, err == nil
}
