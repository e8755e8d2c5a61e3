package state

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func (f *fixture) hostAt(addr string) id.Host {
	h := f.enrol(model.Size{CPUs: 64, MemoryMiB: 64 << 10})
	tunnel := policy.EndpointFrom(netip.MustParseAddrPort(addr + ":4789"))
	f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Lease: time.Second, Tunnel: tunnel}}})
	return h
}

func (f *fixture) controllerAt(node uint64, ip string) {
	f.t.Helper()
	r := f.Apply(&apply.Command{PutController: &model.Controller{Node: node, Name: fmt.Sprint("c", node), APIAddr: ip + ":7443", HostsAddr: ip + ":7444", PeerAddr: ip + ":7445"}})
	if r.Err != nil {
		f.t.Fatalf("refused: %s: %v", r.Err.Code, r.Err)
	}
}

func TestAPoolThatHoldsAHostIsRefused(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.hostAt("192.0.2.1")
	f.refused(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("192.0.2.0/24")}}, model.CodeConflict, "192.0.2.1")
}

func TestNoTenantIsGivenTheAddressOfAMachine(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/31"), Floating: true}})
	f.clear(id.Fleet)
	f.controllerAt(1, "10.0.0.1")
	f.controllerAt(2, "203.0.113.0")
	equal(t, "the VMs' addresses", fmt.Sprint(f.change(createVMs("a", 3)).Addrs), "[10.0.0.0 10.0.0.2 10.0.0.3]")
	equal(t, "the floating address", fmt.Sprint(f.change(change.Edit{Take: &change.Take{}}).Floating), "[203.0.113.1]")
	f.Live = reload(t, f.Live)
	f.refused(f.edits(createVM("b")), model.CodePoolDry)
	f.refused(f.edits(change.Edit{Take: &change.Take{}}), model.CodePoolDry)
	equal(t, "clashes", len(f.AddressClashes()), 0)
	f.controllerAt(3, "10.0.0.2")
	equal(t, "clashes once a controller has come to a VM's address", len(f.AddressClashes()), 1)
}

// importedHostAt is hostAt for an address in a pool, where only an earlier release has let a host in.
func (f *fixture) importedHostAt(at string) id.Host {
	h := f.hostAt(fmt.Sprint("192.0.2.", 100+len(f.hostIDs)))
	was := f.Ledger().Host(h)
	was.Tunnel.Addr = addr(at)
	f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: was.Token, After: was.Latest, Lease: time.Second, Tunnel: was.Tunnel}}})
	f.Live = reload(f.t, f.Live)
	return h
}

func TestNoTenantIsGivenTheAddressOfAHostThatIsInAPool(t *testing.T) {
	f := &fixture{Live: New(), t: t}
	f.operator = f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 7, Revision: revision.Release050}}).Token
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("10.0.0.0/30")}})
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/31"), Floating: true}})
	f.clear(id.Fleet)
	f.tenant = f.newTenant("acme")
	f.importedHostAt("10.0.0.1")
	f.importedHostAt("203.0.113.0")
	f.change(createVM("web"))
	f.importedHostAt(f.vm("web").Addr.String())
	f.must(apply.Command{Revision: revision.Current})
	for _, h := range f.hostIDs {
		was := f.Ledger().Host(h)
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 2, After: was.Latest, Lease: time.Second, Tunnel: was.Tunnel}}})
	}
	f.must(apply.Command{Rollout: &rollout.Command{Resume: true}})
	f.clear(id.Fleet)
	equal(t, "the VMs' addresses", fmt.Sprint(f.change(createVMs("a", 2)).Addrs), "[10.0.0.2 10.0.0.3]")
	equal(t, "the floating address", fmt.Sprint(f.change(change.Edit{Take: &change.Take{}}).Floating), "[203.0.113.1]")
	f.Live = reload(t, f.Live)
	f.refused(f.edits(createVM("b")), model.CodePoolDry)
	f.refused(f.edits(change.Edit{Take: &change.Take{}}), model.CodePoolDry)
	equal(t, "clashes, with the host that came to a VM's address", len(f.AddressClashes()), 1)
}

func TestNoVMReachesAControllerWhereItListens(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	bound := prefix("172.16.0.9/32").Addr
	record := model.Controller{Node: 1, Name: "c", APIAddr: "192.0.2.9:7443", HostsAddr: "192.0.2.9:7444", PeerAddr: "192.0.2.9:7445"}
	f.must(apply.Command{PutController: new(record)})
	record.Bound = []policy.Addr{bound}
	f.must(apply.Command{PutController: &record})
	network, _ := reload(t, f.Live).Ledger().Network()
	equal(t, "barred", slices.Contains(network.Controllers, bound), true)
}

func TestNoVMReachesAControllerDuringARestore(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	at := func(ip string) *model.Controller {
		return &model.Controller{Node: 1, Name: "c", APIAddr: ip + ":7443", HostsAddr: ip + ":7444", PeerAddr: ip + ":7445"}
	}
	barred := func() string {
		network, _ := reload(t, f.Live).Ledger().Network()
		return fmt.Sprint(network.Controllers)
	}
	f.must(apply.Command{PutController: at("192.0.2.8")})
	f.must(apply.Command{Restore: &apply.Restore{Epoch: 8, Revision: revision.Current, Successor: at("192.0.2.9")}})
	equal(t, "barred at the restore", barred(), "[192.0.2.8 192.0.2.9]")
	f.must(apply.Command{PutController: at("192.0.2.9")})
	equal(t, "barred once the controller has its record", barred(), "[192.0.2.9]")
}
