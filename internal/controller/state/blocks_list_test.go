package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestAListWithCopiesOfABlockLeavesNoEntryWhenItIsRepeated(t *testing.T) {
	for seed := range uint64(60) {
		f, random := newFixture(t, 1, "10.0.0.0/24"), rand.New(rand.NewPCG(seed, 0))
		l := blocks(scanner, "192.0.2.8/32", scanner, scanner)
		for i := range l.Blocks {
			if hours := random.IntN(4); hours > 0 {
				l.Blocks[i].Term.Expires = model.Date(f.now.Add(time.Duration(hours) * time.Hour))
			}
			l.Blocks[i].Description = []*string{nil, new("one"), new("two")}[random.IntN(3)]
		}
		l.Shorten = seed%3 == 1
		edit := change.Edit{AddBlocks: l}
		if seed%3 == 2 {
			edit = change.Edit{SetBlocks: l}
		}
		f.change(edit)
		f.now += 1000
		for _, r := range f.must(f.edits(edit)).Records {
			if len(r.Blocks) > 0 {
				t.Errorf("seed %d: the trail has %+v", seed, r.Blocks)
			}
		}
	}
}
