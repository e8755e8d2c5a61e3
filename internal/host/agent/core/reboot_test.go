package core

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/host/filter"
)

type newFilter struct{ filter.Filter }

func (newFilter) State() (filter.State, error) { return filter.State{Token: 1}, nil }

// A leader of release 0.3.0 takes a witness's word for this.
func TestARebootedWitnessMayHaveVouchedUntilItsStart(t *testing.T) {
	now := time.Unix(1e9, 0)
	c, err := New(now, Config{Filter: newFilter{}, Rand: rand.New(rand.NewPCG(1, 1))})
	if err != nil {
		t.Fatal(err)
	}
	if ago := c.witness.Vouches(now.Add(time.Second)).Others; ago > time.Second {
		t.Errorf("a second after its start, it says that it has not vouched for %v", ago)
	}
}
