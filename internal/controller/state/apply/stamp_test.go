package apply

import (
	"bytes"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestStampChangesOnlyTheTime(t *testing.T) {
	request := model.RequestID{After: 300, Nonce: 1 << 63}
	for _, c := range []Command{
		{Request: request, Actor: 4, Change: &change.Change{Tenant: 1}},
		{Request: request, Actor: 4, CreateTenant: &CreateTenant{Name: "acme"}},
		{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: 1}}}},
		{Revision: revision.Current},
	} {
		c.At = 5
		proposed := c.Encode()
		kept := bytes.Clone(proposed)
		c.At, c.Steady = 1<<41, model.SteadyReading{Clock: 1 << 63, MS: 7}
		if !bytes.Equal(Stamp(proposed, c.At, c.Steady), c.Encode()) || !bytes.Equal(proposed, kept) {
			t.Errorf("%+v is stamped as %x", c, Stamp(proposed, c.At, c.Steady))
		}
		equal(t, "the decoded reading", must(Decode(c.Encode())).Steady, c.Steady)
	}
}

func TestACommandWithNoTimeIsNotStamped(t *testing.T) {
	proposed := (&Command{Revision: revision.Current}).Encode()
	equal(t, "it stays as it is", bytes.Equal(Stamp(proposed, 1<<41, model.SteadyReading{Clock: 1, MS: 7}), proposed), true)
}
