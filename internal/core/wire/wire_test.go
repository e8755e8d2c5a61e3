package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

type message interface {
	Body
	Parse([]byte) error
}

var (
	here     = policy.Endpoint{Addr: 1, Port: 2}
	examples = []message{
		&Ack{
			Token: 1, Head: 2, Stamp: 3, Leased: true, Loading: []id.Tenant{4, 500},
			Vouches: &Vouches{Addr: here, Recent: []Vouched{{Session: 5, Ago: time.Second}}, Others: time.Minute},
			Request: &Request{ID: RequestID{Salt: 6, At: 7}, Session: 8, Addr: here, Release: "9", Join: &Join{After: 10, Tunnel: here}, CutOff: true},
		},
		&Update{
			Token: 1, Stamp: 2, From: 3, To: 400, Shared: Key{14}, Omitted: true, Called: true, Shown: 15, VMsAt: 16, Amendment: []byte{17},
			Edits: AppendEdit(nil, policy.Edit{Tenant: 5, Floor: 6, Ops: []byte{7}}), Directory: AppendEntry(nil, Entry{Unfenced: 8}),
			Profile: &Profile{Session: 9, Panel: Panel{ID: 10, Seats: []Seat{{Host: 11, Addr: here, Key: Key{12}}}}}, Answer: &Answer{Live: 13},
		},
		&Grant{Request: RequestID{Salt: 1, At: 2}, Verdict: Verdict{Session: 3, Waived: true, Overdue: 4}, Version: 5, Time: NoTime, Term: 6},
		&Bundle{Wait: time.Second, Shared: []byte{2}, Parcels: AppendParcel(nil, here, []byte{1})},
		&Ask{Vouch: Vouch{Request: RequestID{Salt: 1, At: 2}, Session: 3}, Relay: []byte{4}},
	}
)

func blank(like message) message {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(message)
}

func TestADatagramOpensUnderItsOwnKeyAlone(t *testing.T) {
	const host = 7
	secret, enrolled := [32]byte{1}, [32]byte{2}
	epoch := EpochKey(secret, 1)
	key := epoch.ForHost(host, enrolled)
	sender, receiver := (&Sender{Salt: 1}).Channel(host, key), (&Sender{Salt: 2}).Channel(host, key)
	for _, m := range examples {
		sealed := sender.Seal(nil, m)
		// Every bit counts, the kind's too, so no datagram can be turned round.
		for bit := range 8 * len(sealed) {
			forged := bytes.Clone(sealed)
			forged[bit/8] ^= 1 << (bit % 8)
			_, flipped := receiver.Open(forged)
			if _, short := receiver.Open(bytes.Clone(sealed[:bit/8])); flipped || short {
				t.Fatalf("%T opens with bit %d flipped (%v), or cut short there (%v)", m, bit, flipped, short)
			}
		}
		for name, other := range map[string]Key{
			"another epoch":     EpochKey(secret, 2).ForHost(host, enrolled),
			"another cluster":   EpochKey([32]byte{9}, 1).ForHost(host, enrolled),
			"another host":      epoch.ForHost(host+1, enrolled),
			"another enrolment": epoch.ForHost(host, [32]byte{9}),
			"a witness":         epoch.ForWitness(host),
			"an asker":          epoch.ForWitness(host).ForAsker(host),
		} {
			stranger := new(Sender).Channel(host, other)
			if _, ok := stranger.Open(bytes.Clone(sealed)); ok {
				t.Errorf("%T opens under the key of %s", m, name)
			}
		}
		got := blank(m)
		if body, ok := receiver.Open(sealed); !ok || got.Parse(body) != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("sealed %+v, and opened %+v", m, got)
		}
	}
}

func TestNoNonceRepeatsAndAnySenderIsHeard(t *testing.T) {
	receiver, nonces := new(Sender).Channel(1, Key{}), map[string]bool{}
	senders := make([]Sender, 8)
	for round := range 3 {
		for i := range senders {
			senders[i].Salt = uint64(i)
			channel := senders[i].Channel(1, Key{}) // a witness makes one for each request
			sealed := channel.Seal(nil, &Vouch{})
			nonce := string(sealed[:headerSize])
			if _, ok := receiver.Open(sealed); !ok || nonces[nonce] {
				t.Fatalf("sender %d in round %d: opened %v, repeated %v", i, round, ok, nonces[nonce])
			}
			nonces[nonce] = true
		}
	}
}

// Every host of a rack has the key, so it must be the hash that keeps one from forging edits for another.
func TestSharedEditsCannotBeForgedWithTheirKey(t *testing.T) {
	sealed, key := SealShared(nil, Key{1}, []byte("true"))
	if edits, ok := OpenShared(key, sealed); !ok || string(edits) != "true" {
		t.Errorf("opened %q, %v", edits, ok)
	}
	aead, _ := chacha20poly1305.New(key[:])
	if edits, ok := OpenShared(key, aead.Seal(nil, onlyNonce[:], append(make([]byte, len(key)), "false"...), nil)); ok {
		t.Errorf("opened %q", edits)
	}
}

// Pieces come in the order of the bytes given, so with gaps and repeats. That may lose the edits, and never alters them.
func FuzzPieces(f *testing.F) {
	f.Add([]byte("edits"), uint8(200), []byte{0})
	f.Add(bytes.Repeat([]byte("edits"), 20), uint8(40), []byte{3, 1, 0, 2})
	f.Add(bytes.Repeat([]byte("edits"), 20), uint8(40), []byte{0, 0, 1, 3, 2})
	f.Fuzz(func(t *testing.T, edits []byte, limit uint8, order []byte) {
		sealed, key := SealShared(nil, Key{1}, edits)
		var pieces [][]byte
		for end := 0; end < len(sealed); {
			var piece []byte
			piece, end = AppendPiece(nil, sealed, end, 1+int(limit))
			pieces = append(pieces, piece)
		}
		var a Assembly
		seen := map[int]bool{}
		for _, n := range order {
			i, update := int(n)%len(pieces), []byte(nil)
			seen[i] = true
			if i == len(pieces)-1 {
				update = []byte{1}
			}
			whole, update := a.Add(bytes.Clone(pieces[i]), update)
			got, ok := OpenShared(key, whole)
			if complete := len(seen) == len(pieces); ok && !bytes.Equal(got, edits) || ok != complete || (update != nil) != complete {
				t.Fatalf("%d of %d pieces gave %q, %v and the update %v", len(seen), len(pieces), got, ok, update)
			}
			if ok {
				a, seen = Assembly{}, map[int]bool{}
			}
		}
	})
}

// Two replicas send at once, the same edits or others, and the network mixes their pieces.
func TestPiecesOfTwoSendersMayMix(t *testing.T) {
	for seed := range uint64(200) {
		type part struct{ piece, update []byte }
		var parts []part
		var keys []Key
		for sender := range byte(2) {
			sealed, key := SealShared(nil, Key{1}, bytes.Repeat([]byte{sender * byte(seed%2)}, 200))
			keys = append(keys, key)
			for end := 0; end < len(sealed); {
				var p part
				if p.piece, end = AppendPiece(nil, sealed, end, 40); end == len(sealed) {
					p.update = []byte{sender}
				}
				parts = append(parts, p)
			}
		}
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		var a Assembly
		opened := map[Key]bool{}
		for _, p := range parts {
			if whole, update := a.Add(p.piece, p.update); update != nil {
				_, opened[keys[update[0]]] = OpenShared(keys[update[0]], whole)
				if !opened[keys[update[0]]] {
					t.Fatalf("seed %d: an update came with the wrong edits", seed)
				}
			}
		}
		if !opened[keys[0]] || !opened[keys[1]] {
			t.Fatalf("seed %d: every piece came, and yet the edits are not whole", seed)
		}
	}
}

// No bytes make a decoder panic, and what it accepts means the same once it has been encoded again.
func FuzzDecoders(f *testing.F) {
	for _, m := range examples {
		for b := m.appendTo(nil); len(b) > 0; b = b[:len(b)-1] {
			f.Add(b)
		}
	}
	f.Add(AppendAck(nil, 1, examples[0].(*Ack)))
	f.Add(AppendGathered(BeginGathered(nil, 1), Via{here, 1}.Append(nil, []byte{1})))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, like := range examples {
			m, again := blank(like), blank(like)
			if m.Parse(b) != nil {
				continue
			}
			encoded := m.appendTo(nil)
			if err := again.Parse(encoded); err != nil || !bytes.Equal(again.appendTo(nil), encoded) {
				t.Errorf("%+v came back as %+v: %v", m, again, err)
			}
		}
		_, _ = ParseEdits(nil, b)
		_, _ = ParseEntries(b)
		_ = EachAck(b, func(id.Host, *Ack) {})
		ParseVia(b)
		OpenShared(Key{}, bytes.Clone(b))
		var a Assembly
		for piece := range bytes.SplitSeq(b, []byte{0xff}) {
			a.Add(piece, b[:len(piece)%2])
		}
		_, _, _ = Unmarshal(b, new(PullRequest)), new(Pulled).Decode(b), new(Parts).Parse(b)
		EachGathered(b, func(id.Host, []byte) {})
		(&Bundle{Parcels: b}).EachParcel(func(policy.Endpoint, []byte) {})
	})
}
