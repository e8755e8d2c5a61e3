package fleet_test

import (
	"context"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/fleet"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
)

func TestAChangeOfMembersThatTimesOutIsInDoubt(t *testing.T) {
	c := apitest.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	err := fleet.ChangeMembers(ctx, c.API, func(ctx context.Context, n *consensus.Node) error {
		return n.AddMember(ctx, consensus.Member{ID: 9, Addr: "127.0.0.1:0", Voter: true}) // it never runs
	})
	if client.CodeOf(err) != client.CodeUnavailable {
		t.Errorf("got %v", err)
	}
}
