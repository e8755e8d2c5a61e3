package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// churn writes a log in which hosts come, hold VMs and go. Many of its commands are refused.
func churn(seed uint64) (log [][]byte) {
	r, s := rand.New(rand.NewPCG(seed, 0)), state.New()
	var operator model.TokenID
	run := func(c apply.Command) model.Result {
		c.Actor = operator
		log = append(log, c.Encode())
		return s.Apply(&c)
	}
	operator = run(apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	run(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	tenant, hosts := run(apply.Command{CreateTenant: &apply.CreateTenant{Name: "acme"}}).Tenant, []id.Host{0}
	change := func(e statechange.Edit) {
		run(apply.Command{Change: &statechange.Change{Tenant: tenant, Edits: []statechange.Edit{e}}})
	}
	web := model.GroupRef{Name: "web"}
	change(statechange.Edit{CreateGroup: &statechange.CreateGroup{Name: web.Name}})
	for i := range 300 {
		// The first hosts stay, so that a change of web concerns only some of the tenant's.
		target, version := hosts[len(hosts)-1], s.Ledger().Version()
		vm, stays := fmt.Sprint("vm-", target), len(hosts) < 4
		h, host := s.Ledger().Host(target), &apply.HostCommand{Host: target}
		switch kind := r.IntN(14); {
		case h == nil || stays && len(h.Tenants()) > 0:
			name := fmt.Sprint("host-", i)
			hosts = append(hosts, run(apply.Command{EnrolHost: &apply.EnrolHost{Name: name, Key: model.HashToken(name), Capacity: model.Size{CPUs: 8, MemoryMiB: 8192}}}).Host)
		case kind < 2:
			at := policy.Endpoint{Addr: 11<<24 + policy.Addr(i), Port: 1}
			run(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: target, Token: id.Token(i + 1), After: h.Latest, Lease: timing.Lease, Tunnel: at, Witness: at}}})
		case kind < 4:
			run(apply.Command{Rollout: &rollout.Command{Resume: true, Advances: []rollout.Advance{
				{Tenant: id.Fleet, Cleared: version, Opened: version}, {Tenant: tenant, Cleared: version, Opened: version},
			}}})
		case stays:
			change(statechange.Edit{CreateVM: &statechange.CreateVM{Name: vm, Host: target}})
		case kind == 4:
			change(statechange.Edit{CreateVM: &statechange.CreateVM{Name: vm, Host: target, Groups: []model.GroupRef{web}}})
		case kind == 5:
			change(statechange.Edit{DeleteVM: &model.VMRef{Name: vm}})
		case kind == 6 && i%4 == 0:
			run(apply.Command{DrainHost: &apply.DrainHost{Host: target}})
		case kind == 7 && i%2 == 0:
			run(apply.Command{DeclareHostOff: host})
		case kind == 8 && i%4 == 0:
			run(apply.Command{RevokeHost: host})
		case kind == 9 && i%8 == 0:
			run(apply.Command{Restore: &apply.Restore{Epoch: id.Epoch(i + 2)}})
		case kind > 11:
			rule := policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: uint16(i), Hi: uint16(i)}
			change(statechange.Edit{AddRule: &statechange.AddRule{Group: web, Rule: model.RuleSpec{Rule: rule}}})
		default:
			run(apply.Command{RemoveHost: host})
		}
	}
	return log
}

// leadAfter returns the state that a log gives, and what a replica that has applied it then proposes as leader.
func leadAfter(t *testing.T, log [][]byte, batchSize int, throughSnapshots bool) (stored []byte, proposed []*apply.Command) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	now := time.Unix(1e9, 0)
	r := New(now, Config{Self: 1})
	for batch := range slices.Chunk(log, batchSize) {
		if throughSnapshots {
			var saved bytes.Buffer
			must(r.Snapshot()(&saved))
			must(r.Restore(now, &saved))
		}
		_, err := r.Apply(now, batch)
		must(err)
	}
	var saved bytes.Buffer
	must(r.Snapshot()(&saved))
	for end := now.Add(timing.Renew); now.Before(end); now = now.Add(timing.Retry) {
		proposed = append(proposed, r.Step(func() time.Time { return now }, 1, 1).Lead)
		r.Lanes()[0].Turn(now, new(Outbox))
	}
	r.Overview(now)
	return saved.Bytes(), proposed
}

func TestApplyingIsIndependentOfBatching(t *testing.T) {
	for seed := range uint64(60) {
		log := churn(seed)
		want, wantProposed := leadAfter(t, log, 1, false)
		for _, size := range []int{2, 7, 40, len(log)} {
			if got, proposed := leadAfter(t, log, size, false); !bytes.Equal(got, want) || !reflect.DeepEqual(proposed, wantProposed) {
				t.Fatalf("seed %d: batches of %d give another state, or another leader", seed, size)
			}
		}
		if got, _ := leadAfter(t, log, 23, true); !bytes.Equal(got, want) {
			t.Fatalf("seed %d: snapshots give another state", seed)
		}
	}
}

// A witness that is off may have vouched until then, so waits count from that time.
func TestAHostThatIsDeclaredOffAndRemovedInOneBatchIsDated(t *testing.T) {
	s := upgraded(t)
	s.run(timing.Renew)
	s.apply(&apply.Command{Actor: s.operator(), EnrolHost: &apply.EnrolHost{Name: "spare", Key: [32]byte{9}, Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}}})
	host := &apply.HostCommand{Host: s.results[0].Host}
	s.now = s.now.Add(time.Minute)
	off, remove := apply.Command{Actor: s.operator(), DeclareHostOff: host}, apply.Command{Actor: s.operator(), RemoveHost: host}
	if _, err := s.Apply(s.now, [][]byte{off.Encode(), remove.Encode()}); err != nil || s.state.Ledger().Host(host.Host) != nil {
		t.Fatal("the host was not removed:", err)
	}
	s.follow()
	if at := s.tracker.DeclaredOff(host.Host); !at.Equal(s.now) {
		t.Errorf("it counts as off since %v before it was", s.now.Sub(at))
	}
}
