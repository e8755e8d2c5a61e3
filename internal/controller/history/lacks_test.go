package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAFilesLacksAreKeptExactlyInAFewBytesEach(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var lacks []lack
	for tenant := id.Fleet; tenant < 1<<id.TenantBits; tenant += id.Tenant(2 + r.IntN(1400)) {
		end := 1 + r.IntN(200)
		lacks = append(lacks, lack{tenant, id.Version(end) << 30, model.Time(end) << 34})
	}
	list := listLacks(lacks)
	if !slices.Equal(list.all(), lacks) || list.ofAny() != (lack{Through: 200 << 30, Until: 200 << 34}) {
		t.Error("the list differs from what it was given")
	}
	for _, l := range lacks {
		if list.of(l.Tenant) != l || list.of(l.Tenant+1) != (lack{}) {
			t.Fatalf("%v is found as %v, and the next tenant as %v", l, list.of(l.Tenant), list.of(l.Tenant+1))
		}
	}
	bytes := 24 * (len(list.ends) + len(list.blocks))
	for _, block := range list.blocks {
		bytes += len(block.packed)
	}
	if bytes > 5*len(lacks) {
		t.Errorf("%d lacks take %d bytes", len(lacks), bytes)
	}
	same := listLacks(lacks)
	lacks[len(lacks)/2].Through++
	if changed := listLacks(lacks); !list.equal(&same) || list.equal(&changed) {
		t.Error("lists are equal only if their lacks are")
	}
}
