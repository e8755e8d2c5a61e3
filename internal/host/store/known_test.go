package store

import (
	"context"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

// No signal would end an agent in that write, if the store hung.
func TestKnownAnAgentItselfWritesToAStoreThatMayHang(t *testing.T) {
	s := newStore(t)
	s.Survey(assigned(s))
	must(t, s.Raise(t.Context()))
	ended, end := context.WithCancel(t.Context())
	end()
	known.Issue(t, s.Raise(ended) == nil)
}
