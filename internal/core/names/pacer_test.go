package names

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestManyTenantsCannotFloodAControllerWithQuestions(t *testing.T) {
	const flooders, hosts, quiet, span = 50, 100, id.Tenant(1000), 20 * time.Second
	pacer, asked := NewPacer(), 0
	var books [hosts]*Book
	for i := range books {
		books[i] = newHost(t).Book
	}
	ask := func(now time.Duration, b *Book, tenant id.Tenant) bool {
		ticket, may := b.BeginAsking(now, tenant)
		if may {
			asked++
			b.Learn(ticket, db, Answer{Hosts: hosts, Pause: pacer.Pause(time.Unix(0, int64(now)), tenant)})
		}
		return may
	}
	for now := time.Duration(0); now < span; now += 100 * time.Millisecond {
		for _, b := range books {
			for tenant := range id.Tenant(flooders) {
				ask(now, b, tenant+1)
			}
		}
		if !ask(now, books[0], quiet) {
			t.Fatalf("a tenant that asks ten times a second is refused after %v", now)
		}
	}
	// Each host learns of its turn only by asking once.
	if most := flooders*hosts + questionRate*int(span/time.Second) + int(span/excessGap); asked > most {
		t.Errorf("the controller got %d questions, want at most %d", asked, most)
	}
}
