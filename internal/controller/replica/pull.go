package replica

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Why a pull is refused.
var (
	errSuspended   = errors.New("this host has been suspended since a restore: the operator admits it with `palisade review resume`")
	ErrNotEnrolled = errors.New("this host is not enrolled, or has been revoked: enrol it with a new join token")
	ErrNotServing  = errors.New("the cluster has not started yet")
)

// Pull answers a host that has proved that it holds the key. A linearizable read must come first.
// Nothing ever overwrites the bytes of the answer.
func (r *Replica) Pull(now time.Time, host id.Host, key [32]byte, p *wire.Pull) (*wire.Pulled, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	ledger := r.state.Ledger()
	switch record, _ := r.state.Host(host); {
	case !ledger.Serves():
		return nil, ErrNotServing
	case record.Suspended && record.Key == key:
		return nil, errSuspended
	case !r.state.Admits(host, key):
		return nil, ErrNotEnrolled
	case p.Epoch == ledger.Epoch() && r.lacks(host, p.Start, p.Head, ledger.Version()):
		return nil, errBehind
	}
	out := r.answerPull(now, host, key, p, p.Epoch != ledger.Epoch())
	// Nothing holds a flood back for a host with no session, so it might never catch up edit by edit.
	if edits := len(out.Update.Edits); p.Dark && edits > longBacklog*r.cfg.MaxUpdate {
		full := *p
		full.Bare = false
		if whole := r.answerPull(now, host, key, &full, true); whole.Size()+textSize(whole.VMs) < edits {
			return whole, nil
		}
	}
	return out, nil
}

// longBacklog is how many full datagrams of edits make it worth the work to see whether a reset is smaller.
const longBacklog = 8

func textSize(specs []vm.Spec) (size int) {
	for i := range specs {
		size += specs[i].TextSize()
	}
	return size
}

func (r *Replica) answerPull(now time.Time, host id.Host, key [32]byte, p *wire.Pull, reset bool) *wire.Pulled {
	ledger := r.state.Ledger()
	h, to := ledger.Host(host), ledger.Version()
	tenants := r.feedsOf(h)
	out := &wire.Pulled{
		Epoch: ledger.Epoch(), Keys: wire.Keys{Link: r.epochKey.ForHost(host, key), Witness: r.epochKey.ForWitness(host)},
		Update: wire.Update{From: p.Head, To: to},
	}
	if reset || !r.addChanges(&out.Update, h.Slot(), tenants, math.MaxInt, false) {
		out.Reset, out.Update = true, wire.Update{To: to}
	}
	out.Update.Token, out.Update.Profile = p.Token, r.profile(h.Slot(), p.Token)
	if ledger.Restoring() {
		r.soft.Lock()
		out.RestoredAgo = r.tracker.Age(now, ledger.RestoredAt())
		r.soft.Unlock()
	}
	for _, i := range tenants {
		t := r.feed.byIndex[i]
		if _, held := slices.BinarySearch(p.Held, t.tenant); out.Reset && !p.Bare || !out.Reset && p.Tenants && !held {
			s := t.snapshot(ledger)
			since := t.since(s.version)
			if local := t.appendLocal(nil, h.Slot(), s.version); local != nil {
				since = policy.Merge(nil, since, local)
			}
			out.Snapshots = append(out.Snapshots, wire.Snapshot{Tenant: t.tenant, Floor: t.floor, Facts: s.bytes, Since: since})
		}
	}
	if out.Reset || len(out.Snapshots) > 0 {
		out.Attached = r.state.Attached(host)
	}
	if out.Reset || p.Directory {
		for other := range ledger.Hosts() {
			if other.Latest != 0 { // one that has never joined has no route and no session
				out.Directory = appendEntry(out.Directory, other.ID, other)
			}
		}
	}
	if out.NoVMs = !out.Reset && (p.NoVMs || p.VMsAt == out.Update.Profile.VMsAt); !out.NoVMs {
		assigned := r.state.Assignment(host)
		out.VMs, out.Disks, out.Store, out.RemovedImages = assigned.Specs, assigned.Disks, assigned.Store, assigned.RemovedImages
		if p.Epoch == out.Epoch {
			r.leaveOutText(out, p.VMsAt)
		}
	}
	return out
}

// leaveOutText spares the keys and user data of the VMs that have been on their host since a version.
func (r *Replica) leaveOutText(out *wire.Pulled, since id.Version) {
	for i := range out.VMs {
		if s := &out.VMs[i]; s.TextSize() > 0 && r.state.FindVM(s.ID).Placed <= since {
			s.SSHKeys, s.UserData, out.TextKept = nil, "", append(out.TextKept, s.ID)
		}
	}
}
