package fleet

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func (s routes) revokeHost(ctx context.Context, in *struct {
	InHost
	frame.Keyed
	frame.Waiting
}) (*frame.Reply[client.Host], error) {
	hold, waits, err := in.Hold()
	if err != nil {
		return nil, err
	}
	h, err := edits.ResolveHost(ctx, s.Server, in.Host)
	if err != nil {
		return nil, err
	}
	result, err := s.Submit(ctx, &apply.Command{RevokeHost: &apply.HostCommand{Host: h}})
	if err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	if waits && s.Backend.Await(waiting, id.Fleet, func(st *store.View) bool { return st.Ledger().LeasesEnded(h, result.Version) }) != nil {
		return nil, frame.Fail(client.CodeWaitTimeout, "", "the wait timed out; the host is revoked as of version %d, but its VMs may still pass traffic: "+
			"`palisade status` says what holds that up, and revoking it again waits again", result.Version)
	}
	s.awaitResignation(ctx, h)
	return s.hostAfterWrite(ctx, h, result.Version)
}

// awaitResignation lets a revoked witness give up its seat before the operator goes on to switch it off or erase it.
// The revocation stands either way. One that stays silent is down or cut off, and may have to be declared off.
func (s routes) awaitResignation(ctx context.Context, h id.Host) {
	ctx, cancel := context.WithTimeout(ctx, timing.Renew) // a witness asks four times in that, and a client waits little more than twice as long
	defer cancel()
	_ = s.Backend.Await(ctx, id.Fleet, func(st *store.View) bool { return !st.Ledger().Sits(h) })
}
