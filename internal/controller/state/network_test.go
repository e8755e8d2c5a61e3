package state

import (
	"fmt"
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

func openNetwork(cidr string) apply.Command {
	return apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: prefix(cidr), Open: true}}
}

func closeNetwork(cidr string) apply.Command {
	return apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: prefix(cidr)}}
}

func addr(text string) policy.Addr { return prefix(text + "/32").Addr }

// told is the network as hosts are told of it by a controller that has restarted.
func (f *fixture) told() policy.Network {
	network, _ := reload(f.t, f.Live).Ledger().Network()
	return network
}

func (f *fixture) closes(ip string) bool {
	outside := f.told().Outside
	return outside.Closes(addr(ip))
}

func TestAClosureTakesBackTheOpeningsWithinItAndOutlastsThoseAroundIt(t *testing.T) {
	f := newFixture(t, 1, "10.64.0.0/24")
	f.must(openNetwork("10.1.2.0/24"))
	equal(t, "closed once opened", f.closes("10.1.2.3"), false)
	closure := f.must(closeNetwork("10.1.0.0/16"))
	equal(t, "the trail", closure.Records[0].What, "close network 10.1.0.0/16, and with it 10.1.2.0/24")
	equal(t, "enforced before hosts have it", f.Enforced(id.Fleet, closure.Version), false)
	equal(t, "a repeat is enforced before the first", f.Enforced(id.Fleet, f.must(closeNetwork("10.1.0.0/16")).Version), false)
	f.must(openNetwork("10.0.0.0/8"))
	equal(t, "closed within an open block", f.closes("10.1.2.3"), true)
	equal(t, "closed beside it", f.closes("10.2.0.0"), false)
	forget := apply.Command{DecideNetwork: &apply.DecideNetwork{Prefix: prefix("10.1.0.0/16"), Forget: true}}
	f.must(forget)
	equal(t, "closed once forgotten", f.closes("10.1.2.3"), false)
	f.refused(forget, model.CodeNotFound, "10.1.0.0/16")
	f.refused(openNetwork("0.0.0.0/0"), model.CodeInvalid, "10.0.0.0/8")
	byTenant := openNetwork("192.168.0.0/16")
	byTenant.Actor = f.tenantToken(f.tenant)
	f.refused(byTenant, model.CodeForbidden)
}

func TestAResolverStaysOpenWhileAnyHostNamesIt(t *testing.T) {
	f := newFixture(t, 3, "10.64.0.0/24")
	name := func(host int, resolvers ...policy.Addr) string {
		f.must(apply.Command{Note: &model.HostNote{Host: f.hostIDs[host], Resolvers: resolvers}})
		return fmt.Sprint(f.told().Outside.Resolvers)
	}
	first, second := addr("10.0.0.53"), addr("10.0.1.53")
	name(0, first)
	equal(t, "of two hosts", name(1, first, second), "[10.0.0.53 10.0.1.53]")
	equal(t, "once one has none", name(0), "[10.0.0.53 10.0.1.53]")
	f.must(apply.Command{RemoveHost: &apply.HostCommand{Host: f.hostIDs[1]}})
	equal(t, "once the other is removed", len(f.told().Outside.Resolvers), 0)
}

func TestAHostCannotMoveIntoAPool(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/30")
	f.change(createVM("web"))
	h := f.hostAt("192.0.2.1")
	move := func(to policy.Addr) *rollout.Host {
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: f.Ledger().Host(h).Latest, Tunnel: policy.Endpoint{Addr: to, Port: 1}}}})
		return f.Ledger().Host(h)
	}
	refused := move(f.vm("web").Addr)
	equal(t, "its address", refused.Tunnel.Addr, addr("192.0.2.1"))
	equal(t, "the one that status names", refused.Misplaced, f.vm("web").Addr)
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.7/32"), Floating: true}})
	equal(t, "its address after a move to a floating one", move(addr("203.0.113.7")).Tunnel.Addr, addr("192.0.2.1"))
	equal(t, "once it is mended", move(addr("192.0.2.2")).Misplaced, 0)
	for _, ip := range []string{f.vm("web").Addr.String(), "10.0.0.3", "203.0.113.7"} {
		equal(t, "a new host at "+ip+" has a session", f.Ledger().Live(f.hostAt(ip)), false)
	}
}

func TestAHostThatAnEarlierReleaseLetIntoAPoolJoinsAgain(t *testing.T) {
	f := &fixture{Live: New(), t: t}
	f.operator = f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 7, Revision: revision.Release050}}).Token
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("10.0.0.0/24")}})
	h := f.importedHostAt("10.0.0.9")
	f.must(apply.Command{Revision: revision.Current})
	was := f.Ledger().Host(h)
	f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 2, After: was.Latest, Tunnel: was.Tunnel}}})
	equal(t, "it has a session", f.Ledger().Live(h), true)
}

func TestTheMTUChangesOnlyWhileNoVMRuns(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	set := func(mtu int) apply.Command { return apply.Command{SetNetwork: &apply.SetNetwork{MTU: &mtu}} }
	f.change(createVM("web"))
	f.refused(set(9000), model.CodeInUse, "acme/web")
	f.must(set(1500))
	f.change(deleteVM("web"))
	f.refused(set(9001), model.CodeInvalid, "9000")
	f.refused(set(1279), model.CodeInvalid, "1280")
	f.must(set(9000))
	equal(t, "the VMs' MTU", new(f.told()).GuestMTU(), 8950)
}

func (f *fixture) takeAs(t id.Tenant) apply.Command {
	return apply.Command{Change: &change.Change{Tenant: t, Edits: []change.Edit{{Take: &change.Take{}}}}}
}

func TestAReleasedAddressRestsBeforeAnotherTenantGetsIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	other := f.newTenant("other")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.7/32"), Floating: true}})
	f.clear(id.Fleet)
	for range 2 { // Its own tenant need not wait.
		a := f.must(f.takeAs(f.tenant)).Floating[0]
		f.change(change.Edit{Release: &a})
	}
	f.clear(f.tenant)
	f.Live = reload(t, f.Live)
	f.wait(model.DefaultFloatingRest - time.Minute)
	f.refused(f.takeAs(other), model.CodePoolDry, "resting", "1m0s")
	f.wait(time.Minute)
	f.must(f.takeAs(other))
	f.must(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: other}})
	f.clear(other)
	f.refused(f.takeAs(f.tenant), model.CodePoolDry, "resting")
	f.must(apply.Command{SetNetwork: &apply.SetNetwork{FloatingRest: new(time.Duration)}})
	f.must(f.takeAs(f.tenant))
}

func TestARestOutlastsItsPool(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	other := f.newTenant("other")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/32"), Floating: true}})
	f.clear(id.Fleet)
	a := f.must(f.takeAs(f.tenant)).Floating[0]
	f.change(change.Edit{Release: &a})
	f.clear(f.tenant)
	for _, step := range [][2]string{{"203.0.113.0/32", "203.0.113.0/30"}, {"203.0.113.0/30", "203.0.113.0/31"}} {
		f.must(apply.Command{RemovePool: &apply.RemovePool{Prefix: prefix(step[0])}})
		f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix(step[1]), Floating: true}})
		f.clear(id.Fleet)
	}
	f.Live = reload(t, f.Live)
	equal(t, "resting", f.Resting(f.Pools()[1], f.now), 1)
	equal(t, "the other tenant's address", f.must(f.takeAs(other)).Floating[0], a+1)
	f.refused(f.takeAs(other), model.CodePoolDry, "resting")
	equal(t, "what its own tenant takes", f.must(f.takeAs(f.tenant)).Floating[0], a)
}

func TestATenantPutsNoMoreAddressesToRestThanItsQuota(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/24"), Floating: true}})
	f.clear(id.Fleet)
	for range 100 {
		a := f.must(f.takeAs(f.tenant)).Floating[0]
		f.change(change.Edit{Release: &a})
	}
	acme, _ := f.Tenant(f.tenant)
	equal(t, "resting", f.Resting(f.Pools()[1], f.now), acme.Quotas.FloatingLimit())
}

func TestARevocationReplacesTheSecretInThreeBarriers(t *testing.T) {
	f := newFixture(t, 3, "10.0.0.0/24")
	old := f.told().Secrets
	revoke := func(host int) { f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: f.hostIDs[host]}}) }
	advance := func() {
		f.must(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: id.Fleet, Cleared: f.Ledger().Version()}}}})
	}
	retire := func() {
		f.must(apply.Command{Rollout: &rollout.Command{RetireSecret: f.Ledger().SecretToRetire()}})
	}
	revoke(0)
	next := f.told().Secrets.Others[0]
	equal(t, "a fresh secret is drawn", old.Send != 0 && next != 0 && next != old.Send, true)
	retire()
	equal(t, "before hosts accept it", f.told().Secrets, policy.Secrets{Send: old.Send, Others: [3]policy.Secret{next}})
	revoke(1) // This host knows the new one.
	advance()
	retire()
	equal(t, "before hosts send under it", f.told().Secrets, policy.Secrets{Send: next, Others: [3]policy.Secret{old.Send}})
	for range 3 {
		advance()
		retire()
	}
	advance()
	last := f.told().Secrets
	equal(t, "a revoked host knows a secret", last.Accepts(old.Send) || last.Accepts(next), false)
	equal(t, "it is still being replaced", f.Ledger().ReplacingSecret(), false)
}
