package flow

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestAReplicaFollowsAnotherByFewRecords(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	source, target := new(Replica), new(Replica)
	var cargo Cargo
	var next policy.Addr
	for round := range 20 {
		cargo.Now++
		cargo.Records = slices.DeleteFunc(cargo.Records, func(Carried) bool { return r.IntN(100) == 0 })
		for range 1000 {
			next++
			cargo.Records = append(cargo.Records, Carried{PeerAddr: next, Caller: uint16(r.Uint32())})
			cargo.Records[r.IntN(len(cargo.Records))].Seen++
		}
		news := source.Revise(cargo)
		target.Follow(news)
		got := target.Cargo()
		slices.SortFunc(got.Records, func(a, b Carried) int { return cmp.Compare(a.PeerAddr, b.PeerAddr) })
		if got.Now != cargo.Now || !slices.Equal(got.Records, cargo.Records) || len(news.Records) > 4000 {
			t.Fatalf("round %d: %d records were sent, and the target has %d of %d", round, len(news.Records), len(got.Records), len(cargo.Records))
		}
	}
}

// BenchmarkLastNews is the agents' work while a guest stands still, for the largest Room with one flow in a hundred in use.
func BenchmarkLastNews(b *testing.B) {
	var cargo Cargo
	for i := range MaxRoom {
		cargo.Records = append(cargo.Records, Carried{PeerAddr: policy.Addr(i)})
	}
	source, target := new(Replica), new(Replica)
	target.Follow(source.Revise(cargo))
	for b.Loop() {
		for i := 0; i < len(cargo.Records); i += 100 {
			cargo.Records[i].Seen++
		}
		target.Follow(source.Revise(cargo))
		target.Cargo()
	}
}
