package replica

import (
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Why a pull is refused.
var (
	errSuspended   = errors.New("this host has been suspended since a restore: the operator admits it with `palisade review resume`")
	ErrNotEnrolled = errors.New("this host is not enrolled, or has been revoked: enrol it with a new join token")
	errDiverged    = errors.New("this controller's state is not the cluster's")
	ErrNotServing  = errors.New("the cluster has not started yet")
)

// Keys returns those of a host that has proved that it holds the key with which it enrolled. A linearizable read must come first.
func (r *Replica) Keys(host id.Host, enrolled [32]byte) (wire.EpochKeys, error) {
	s := r.State()
	if err := admit(s, host, enrolled); err != nil {
		return wire.EpochKeys{}, err
	}
	root := wire.EpochKey(s.Ledger().Secret(), s.Ledger().Epoch())
	return wire.EpochKeys{Epoch: s.Ledger().Epoch(), Keys: wire.Keys{Link: root.ForHost(host, enrolled), Witness: root.ForWitness(host)}}, nil
}

func admit(s *store.View, host id.Host, enrolled [32]byte) error {
	record, _ := s.Host(host)
	switch {
	case !s.Ledger().Serves():
		return ErrNotServing
	case record.Suspended && record.Key == enrolled:
		return errSuspended
	case !s.Admits(host, enrolled):
		return ErrNotEnrolled
	}
	return nil
}

// LinkKey returns the key of a host's datagrams. It takes no lock.
func (r *Replica) LinkKey(host id.Host) (wire.Key, error) { return r.newest.Load().linkKey(host) }

func (s *standing) linkKey(host id.Host) (wire.Key, error) {
	h := s.hosts.Get(host)
	if h == nil {
		return wire.Key{}, admit(s.state, host, [32]byte{})
	}
	return h.linkKey, admit(s.state, host, h.key)
}

// Rack returns a number for a host's rack, or zero if it names none. It takes no lock.
func (r *Replica) Rack(host id.Host) uint64 {
	if h := r.newest.Load().hosts.Get(host); h != nil && h.Rack != "" {
		return h.rackHash
	}
	return 0
}

// ServesRack divides the racks among the replicas that keep up, whatever their zones: a whole zone may be returning. It takes no lock.
func (r *Replica) ServesRack(host id.Host) bool {
	h, live := r.newest.Load().hosts.Get(host), r.orders.Load().Live
	return h == nil || len(live) == 0 || senders{Live: live}.of(h.rackHash, "") == r.cfg.Self
}

// Seated reports whether a host is a witness whose word a fence may wait for. It takes no lock.
func (r *Replica) Seated(host id.Host) bool { return r.State().Ledger().Seated(host) }

// Pull answers a host that has asked under a key of the link. A linearizable read must come first.
// Nothing ever overwrites the bytes of the answer.
func (r *Replica) Pull(now time.Time, host id.Host, key wire.Key, p *wire.Pull) (*wire.Pulled, error) {
	e := r.newest.Load()
	ledger := e.state.Ledger()
	present, err := e.linkKey(host)
	switch {
	case err != nil:
		return nil, err
	case key != present:
		return nil, ErrNotEnrolled
	case p.Epoch == ledger.Epoch() && r.lacks(e, host, p.Start, p.Head):
		return nil, errBehind
	}
	answer := r.answerPull(now, e, host, p)
	if r.Diverged() != nil {
		return nil, errDiverged
	}
	return answer, nil
}

func (r *Replica) answerPull(now time.Time, e *edition, host id.Host, p *wire.Pull) *wire.Pulled {
	ledger := e.state.Ledger()
	h := e.hosts.Get(host)
	out := &wire.Pulled{
		Epoch: ledger.Epoch(), Reset: p.Epoch != ledger.Epoch() || p.Head < ledger.ReloadAt(), NewDirectory: p.Head < e.directory.base,
		Update: wire.Update{Token: p.Token, To: ledger.Version(), Profile: e.profile(h, p.Token)},
	}
	if u := &out.Update; !out.Reset {
		u.From = p.Head
		if !out.NewDirectory {
			e.addEntries(u, h, r.cfg.MaxUpdate)
		}
		deferLargest(u, h.Slot(), e.logsOf(h), r.smallPull())
		u.Omitted = len(u.Deferred) > 0
		out.Tenants = r.catchups(ledger, h, p)
	} else {
		for _, feed := range h.feeds {
			out.Tenants = append(out.Tenants, feed.forReset(ledger, h.Host))
		}
	}
	if ledger.Restoring() {
		out.RestoredAgo = max(now.Sub(e.began), 0)
	}
	var attached map[id.Tenant]policy.Attached
	for i := range out.Tenants {
		if c := &out.Tenants[i]; c.From == 0 {
			if attached == nil {
				attached = e.state.Attached(host)
			}
			c.Attached = attached[c.Tenant]
		}
	}
	if out.Reset || out.NewDirectory || p.Directory {
		out.Directory, out.DirectorySince = r.directory.asOf(e)
	}
	switch u := &out.Update; {
	case out.Reset:
		e.addAllVMs(u, h, 0)
	case p.VMs && (p.VMsAt == 0 || p.VMsAt < h.vms.latest()):
		e.addAllVMs(u, h, p.VMsAt)
	default:
		e.addVMs(u, h, r.smallPull())
	}
	return out
}
