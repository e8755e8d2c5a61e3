package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// joinCalledOff runs callOff while a join waits for the hosts to bar its machine, and returns how the join ends.
func joinCalledOff(t *testing.T, c *apitest.Cluster, role client.Role, join func(*client.Client) error, callOff func(client.TokenID) error) error {
	token := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: "join", Role: role}))
	c.Set(apitest.Faults{HostsSilent: true})
	before, _ := c.Snapshot()
	ended := make(chan error)
	go func() { ended <- join(c.Operator.WithToken(token.Secret)) }()
	must(0, c.Await(t.Context(), 0, func(st *store.View) bool { return st.Ledger().Version() > before.Ledger().Version() }))
	must(0, callOff(token.ID))
	c.Set(apitest.Faults{})
	return <-ended
}

func TestAControllerWhoseJoinIsCalledOffGetsNoKey(t *testing.T) {
	ctx := t.Context()
	at := client.Addresses{API: "192.0.2.4:1", Hosts: "192.0.2.4:2", Peers: "127.0.0.1:3"}
	join := func(joiner *client.Client) error {
		_, err := joiner.EnrolController(ctx, client.EnrolControllerRequest{ID: "c-0000000000000004", Name: "ctl-4", Addresses: at})
		return err
	}
	c := apitest.Start(t)
	err := joinCalledOff(t, c, client.RoleControllerJoin, join, func(token client.TokenID) error { return c.Operator.RevokeToken(ctx, token) })
	if _, member := c.Consensus().Status().Find(4); member || client.CodeOf(err) != client.CodeUnauthorized {
		t.Errorf("with its token revoked: %v, and a member: %v", err, member)
	}
	c = apitest.Start(t)
	err = joinCalledOff(t, c, client.RoleControllerJoin, join, func(client.TokenID) error { return c.Operator.RemoveController(ctx, "ctl-4") })
	if client.CodeOf(err) != client.CodeConflict {
		t.Errorf("once removed: %v", err)
	}
	if c.Consensus().AddMember(ctx, consensus.Member{ID: 4, Addr: at.Peers}) == nil {
		t.Error("the removed controller can still become a member")
	}
}

func hostRequest() client.EnrolHostRequest {
	return client.EnrolHostRequest{Name: "new", Zone: "east", CPUs: 4, MemoryMiB: 1024, CSR: string(must(pki.NewRequest(must(pki.NewKey())))), Address: "192.0.2.9"}
}

func TestAHostWhoseJoinIsCalledOffGetsNoCertificate(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	err := joinCalledOff(t, c, client.RoleHostJoin,
		func(joiner *client.Client) error { _, err := joiner.EnrolHost(ctx, hostRequest()); return err },
		func(client.TokenID) error { _, err := c.Operator.RevokeHost(ctx, "new", client.NoWait()); return err })
	if client.CodeOf(err) != client.CodeConflict {
		t.Errorf("once revoked: %v", err)
	}
}

func TestARepeatedJoinMustDescribeTheSameHost(t *testing.T) {
	c, first := apitest.Start(t), hostRequest()
	joiner := c.Operator.WithToken(must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: "join", Role: client.RoleHostJoin})).Secret)
	must(joiner.EnrolHost(t.Context(), first))
	others := []client.EnrolHostRequest{first, first, first, first}
	others[0].Zone, others[1].Rack, others[2].CPUs, others[3].MemoryMiB = "west", "r2", 2, 512
	for i, other := range others {
		if _, err := joiner.EnrolHost(t.Context(), other); !strings.Contains(fmt.Sprint(err), `--zone "east" --rack "" --cpus 4 --memory-mib 1024`) {
			t.Errorf("request %d: %v", i, err)
		}
	}
	must(joiner.EnrolHost(t.Context(), first))
}
