package wire

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"
)

func TestKeptSubkeysGiveTheLibrarysCipher(t *testing.T) {
	key := Key{1, 2, 3}
	library, _ := chacha20poly1305.NewX(key[:])
	senders := []Channel{(&Sender{Salt: 5}).Channel(7, key), (&Sender{Salt: 6}).Channel(7, key)}
	receiver := new(Sender).Channel(7, key)
	for i := range 16 {
		m := []Body{&Update{Token: 1, To: 9}, &Ack{Token: 1, Head: 9}}[i/2%2]
		sealed, want := senders[i/4%2].Seal(nil, m), m.appendTo(nil)
		if body, err := library.Open(nil, sealed[:headerSize], sealed[headerSize:], nil); err != nil || !bytes.Equal(body, want) {
			t.Fatalf("the library reads datagram %d as %x: %v", i, body, err)
		}
		forged := bytes.Clone(sealed)
		forged[i] ^= 1
		if _, ok := receiver.Open(forged); ok {
			t.Fatalf("a datagram opens with byte %d altered", i)
		}
		if body, ok := receiver.Open(sealed); !ok || !bytes.Equal(body, want) {
			t.Fatalf("datagram %d opens as %x", i, body)
		}
	}
}
