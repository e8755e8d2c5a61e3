package state

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestUnrescueEndsARescueThatARestoredBackupLacks(t *testing.T) {
	f := guestFixture(t)
	f.runGuest("db")
	f.restore()
	f.reportSigns(f.vm("db"), vm.Running, vm.RescueBegan)
	before := f.spec("db")
	f.change(unrescue)
	after := f.spec("db")
	equal(t, "only the VM's own guest may run on", after.Boot != before.Boot && !after.Restored && after.Resumes, true)

	f.restore()
	f.change(change.Edit{RebootVM: &model.VMRef{Name: "db"}}, unrescue)
	equal(t, "it calls off a reboot", f.spec("db").Resumes, false)
}

func TestAHostThatWasOffAtTheBackupMayBeOnAgain(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.must(apply.Command{DeclareHostOff: &apply.HostCommand{Host: f.hostIDs[0]}})
	f.restoreClosed()
	equal(t, "it may hold a lease", f.Ledger().MayHoldOldLease(f.Ledger().Host(f.hostIDs[0])), true)
}

func TestARestoresReviewLeavesATokensMakerUnknown(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/24")
	old := f.importedToken("old", f.tenant)
	f.restoreClosed()
	f.must(apply.Command{Resume: &apply.Resume{Tokens: []model.TokenID{old}}})
	equal(t, "it works, and is still in doubt", !f.Token(old).Suspended && f.Token(old).MakerUnknown, true)
	f.must(apply.Command{Resume: &apply.Resume{Tokens: []model.TokenID{old}}})
	equal(t, "it is in doubt once kept", f.Token(old).MakerUnknown, false)
}

func TestAFirstNATAddressRestsJustAfterARestore(t *testing.T) {
	f := newFixture(t, 2, "10.0.0.0/24")
	f.restoreClosed()
	f.rejoin()
	for i, h := range f.hostIDs {
		join := &rollout.Join{Host: h, Token: 1, After: f.Ledger().Host(h).Latest, Lease: time.Second, NAT: policy.Addr(192<<24 | 2<<8 | (1 + i))}
		f.must(apply.Command{Rollout: &rollout.Command{Join: join}})
		equal(t, "it rests", f.Ledger().Host(h).NATRestsFor != 0, i == 0)
		f.wait(store.LeastNATRest)
	}
}

// A backup from before release 0.4.0 has no NAT addresses.
func TestAnAddressThatABackupShowsAsTheHostsOwnDoesNotRest(t *testing.T) {
	const own, other policy.Addr = 192<<24 | 2<<8 | 201, 192<<24 | 2<<8 | 202
	type join struct{ tunnel, nat policy.Addr }
	for name, c := range map[string]struct {
		joins []join
		rests bool
	}{
		"its own":               {[]join{{own, own}}, false},
		"another":               {[]join{{own, other}}, true},
		"another after its own": {[]join{{own, own}, {own, other}}, true},
		"one to which it moves": {[]join{{other, other}}, true},
		"one to which it moved": {[]join{{other, 0}, {other, other}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, "10.0.0.0/24")
			h := f.hostIDs[0]
			joinAs := func(j join) {
				f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{
					Host: h, Token: 1, After: f.Ledger().Host(h).Latest, Lease: time.Second, Tunnel: policy.Endpoint{Addr: j.tunnel, Port: 1}, NAT: j.nat,
				}}})
				equal(t, "its NAT address", f.NATOf(h), j.nat)
			}
			joinAs(join{tunnel: own})
			f.restoreClosed()
			f.must(apply.Command{Resume: &apply.Resume{Hosts: f.hostIDs}})
			for _, j := range c.joins {
				joinAs(j)
			}
			equal(t, "it rests", f.Ledger().Host(h).NATRestsFor != 0, c.rests)
		})
	}
}
