package home

import (
	"bytes"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

func TestAControllerIsRestoredOnlyWhereNoVMReachesIt(t *testing.T) {
	st := state.New()
	operator := st.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: [32]byte{1}, Revision: revision.Current}}).Token
	for _, c := range []apply.Command{
		{PutController: &model.Controller{Node: 1, Name: "old", APIAddr: "192.0.2.1:1", HostsAddr: "192.0.2.1:2", PeerAddr: "192.0.2.1:3"}},
		{Actor: operator, EnrolHost: &apply.EnrolHost{Name: "host", Capacity: model.Size{CPUs: 1, MemoryMiB: 1}}},
	} {
		if err := st.Apply(&c).Err; err != nil {
			t.Fatal(err)
		}
	}
	var saved bytes.Buffer
	check(t, st.Snapshot()(&saved))
	b := &backup.Backup{State: saved.Bytes()}
	for _, closed := range []string{"192.0.2.1", "10.1.2.3", "127.0.0.1"} {
		check(t, CheckClosedToVMs(founder(t, closed).ControllerSpec, b))
	}
	spec := founder(t, "192.0.2.40").ControllerSpec
	wantError(t, CheckClosedToVMs(spec, b), "at 192.0.2.40")
	spec.Advertise = founder(t, "192.0.2.1").Advertise
	wantError(t, CheckClosedToVMs(spec, b), "at 192.0.2.40")
}

func TestNoControllerIsRestoredInsideAPool(t *testing.T) {
	st := state.New()
	operator := st.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: [32]byte{1}, Revision: revision.Current}}).Token
	if err := st.Apply(&apply.Command{Actor: operator, AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}}).Err; err != nil {
		t.Fatal(err)
	}
	var saved bytes.Buffer
	check(t, st.Snapshot()(&saved))
	keep := func(access.Access) error { return nil }
	wantError(t, Restore(keep, founder(t, "10.0.0.1"), &backup.Backup{State: saved.Bytes()}, SuspendAll), "in the pool 10.0.0.0/24")
}
