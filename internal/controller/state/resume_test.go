package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestNoBackupFromBeforeARestoreMatchesAHostAfterIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	restored := f.must(Command{Restore: &Restore{Epoch: 9}}).Version
	f.must(Command{Rollout: &rollout.Command{Resume: true}})
	equal(t, "its addresses date from the new epoch", f.hosts.Get(f.hostIDs[0]).UnboundAt > restored, true)
}

func TestAHostWhoseAddressesChangedInADoubtedVersionMatchesNoMemo(t *testing.T) {
	for what, doubted := range map[string]Edit{
		"lost a VM":                 deleteVM("web"),
		"gained a VM":               createVM("db"),
		"gained a floating address": {Take: &Take{VM: &VMRef{Name: "web"}}},
		"is as it was":              createGroup("g"),
	} {
		f := newFixture(t, 1, "10.0.0.0/24")
		f.must(Command{AddPool: &AddPool{Prefix: prefix("203.0.113.0/24"), Floating: true}})
		f.clear(id.Fleet)
		committed := f.change(createVM("web")).Version
		from := f.change(doubted).Version
		restored := f.must(Command{Restore: &Restore{Epoch: 9, AtLeast: 1000, Revision: revision.Current}}).Version
		f.Doubt(from)
		s := reload(t, f.State)
		equal(t, "it withholds if it "+what, s.hosts.Get(f.hostIDs[0]).UnboundAt == restored, doubted.CreateGroup == nil)
		equal(t, "only the doubted version is undone", s.ledger.Undone(from) && !s.ledger.Undone(committed), true)
	}
}
