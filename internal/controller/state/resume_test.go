package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestNoBackupFromBeforeARestoreMatchesAHostAfterIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	restored := f.must(apply.Command{Restore: &apply.Restore{Epoch: 9}}).Version
	f.must(apply.Command{Rollout: &rollout.Command{Resume: true}})
	equal(t, "its addresses date from the new epoch", f.HostEntry(f.hostIDs[0]).UnboundAt > restored, true)
}

func TestAHostWhoseAddressesChangedInADoubtedVersionMatchesNoMemo(t *testing.T) {
	for what, doubted := range map[string]change.Edit{
		"lost a VM":                 deleteVM("web"),
		"gained a VM":               createVM("db"),
		"gained a floating address": {Take: &change.Take{VM: &model.VMRef{Name: "web"}}},
		"is as it was":              createGroup("g"),
	} {
		f := newFixture(t, 1, "10.0.0.0/24")
		f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/24"), Floating: true}})
		f.clear(id.Fleet)
		committed := f.change(createVM("web")).Version
		from := f.change(doubted).Version
		restored := f.must(apply.Command{Restore: &apply.Restore{Epoch: 9, AtLeast: 1000, Revision: revision.Current}}).Version
		f.Doubt(from)
		s := reload(t, f.Live)
		equal(t, "it withholds if it "+what, s.HostEntry(f.hostIDs[0]).UnboundAt == restored, doubted.CreateGroup == nil)
		equal(t, "only the doubted version is undone", s.Ledger().Undone(from) && !s.Ledger().Undone(committed), true)
	}
}
