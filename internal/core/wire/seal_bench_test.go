package wire

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// BenchmarkRound seals an update for each of a sender's hosts and opens its acknowledgement, so no key stays in the nearest cache.
func BenchmarkRound(b *testing.B) {
	const hosts = 20_000
	var replica, agents Sender
	channels, acks := make([]Channel, hosts), make([][]byte, hosts)
	for i := range channels {
		host := id.Host(i + 1)
		theirs := agents.Channel(host, Key{}.ForWitness(host))
		channels[i], acks[i] = replica.Channel(host, Key{}.ForWitness(host)), theirs.Seal(nil, &Ack{Token: 1, Head: 1 << 20, Leased: true})
	}
	for _, size := range []int{0, 100, 1000} {
		b.Run(fmt.Sprint(size, " bytes of edits"), func(b *testing.B) {
			u, sealed := &Update{Token: 1, To: 1 << 20, Edits: make([]byte, size), Shared: Key{1}}, []byte(nil)
			for i := 0; b.Loop(); i = (i + 7919) % hosts {
				sealed = channels[i].Seal(sealed[:0], u)
				if _, ok := channels[i].Open(append(sealed[:0], acks[i]...)); !ok {
					b.Fatal("an acknowledgement does not open")
				}
			}
		})
	}
}
