package api_test

import (
	"net/netip"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The former VM's host has yet to hear of the change, so that VM goes on sending. A refusal has only its address.
func TestKnownAVMInheritsTheRefusalsOfTheOneWhoseAddressItTakes(t *testing.T) {
	c, tenant := withWeb(t)
	const address = "10.9.0.8"
	must(tenant.Change(t.Context(), []client.Edit{{AddRange: "10.9.0.0/24"}, {CreateVM: &client.VMSpec{Name: "former", Address: address}}, {CreateVM: &client.VMSpec{Name: "peer"}}}))
	must(tenant.Change(t.Context(), []client.Edit{{DeleteVM: "former"}, {CreateVM: &client.VMSpec{Name: "heir", Address: address}}}))
	peer, heir := must(c.Operator.Tenant("acme").VM(t.Context(), "peer")), must(tenant.VM(t.Context(), "heir"))
	refused := flow.Refusal{RefusalKey: flow.RefusalKey{Peer: policy.AddrFrom(netip.MustParseAddr(address)), Proto: packet.TCP, Reason: packet.NoIngressRule, Inbound: true}}
	hosts := hostsWithFlows{c.Backend, map[client.HostID]*vm.Flows{peer.Host: {Here: true, Refusals: []flow.Refusal{refused}}}}
	flows, _ := getFrom[client.Flows](t, hosts, api.Options{History: c.History}, tenant.Token.Secret, "/v1/tenants/acme/vms/peer/flows")
	if len(flows.Refusals) != 1 {
		t.Fatalf("got %+v", flows)
	}
	known.Issue(t, flows.Refusals[0].PeerVM == heir.ID)
}
