package vms

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

const (
	// Progress is not in the log, so a list asks the targets for it. It asks only so many, and waits only so long.
	maxHostsAsked    = 16
	progressPatience = time.Second
)

func (s routes) moveRoutes() {
	frame.Route(s.Server, frame.Op("list-moves", "GET /v1/moves", frame.Operators, "List the disks that are being copied between hosts"), s.listMoves)
}

func (s routes) listMoves(ctx context.Context, in *struct {
	frame.Paged
	Host client.HostID `query:"host" doc:"Only those that leave or reach this host, by id or name."`
}) (*frame.Reply[client.Page[client.Move]], error) {
	var staged []*model.Disk
	targets := map[id.Host]bulk.Peer{}
	out, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (_ client.Page[client.Move], err error) {
		var of model.Host
		if in.Host != "" {
			of, err = view.FindHost(st, in.Host)
		}
		found := st.Copies(of.ID, in.Last, in.Limit)
		staged = found.Items
		return frame.Page(c, st, found, func(d *model.Disk) client.Move {
			move := describeMove(st, d)
			busy := move.Step == client.MovePreparing || move.Step == client.MoveCopying || move.Step == client.MoveMirroring
			if peer, err := diskHost(s.Server, st, d.Host); err == nil && busy && len(targets) < maxHostsAsked {
				targets[d.Host] = peer
			}
			return move
		}), err
	})
	if err != nil {
		return nil, err
	}
	frame.CallerOf(ctx).EndTurn()
	progress := askProgress(ctx, targets)
	for i, d := range staged {
		move, p := &out.Body.Items[i], progress[d.ID]
		if p.Image == (move.Step == client.MovePreparing) {
			move.Copied, move.Total = p.Done, p.Total
		}
		if p.Memory && move.Step == client.MoveMirroring {
			move.Step = client.MoveMigrating
		}
		move.Problem = cmp.Or(move.Problem, p.Trouble)
	}
	return out, nil
}

func describeMove(st *store.View, d *model.Disk) client.Move {
	v := st.FindVM(d.VM)
	tenant, _ := st.Tenant(v.Tenant)
	step := map[model.TransferStep]client.MoveStep{
		model.TransferPreparing: client.MovePreparing, model.TransferStopping: client.MoveStopping, model.TransferCopying: client.MoveCopying,
		model.TransferBinding: client.MoveBinding, model.TransferMirroring: client.MoveMirroring, model.TransferRecalling: client.MoveRecalling,
	}[v.Transfer.Step]
	if step == client.MovePreparing && d.Prepared {
		step = client.MoveQueued
	}
	return client.Move{
		Tenant: client.TenantID(v.Tenant.String()), TenantName: tenant.Name, VM: client.VMID(v.ID.String()), VMName: v.Name,
		From: client.HostID(d.Source.Host.String()), FromName: frame.HostName(st, d.Source.Host), To: client.HostID(d.Host.String()), ToName: frame.HostName(st, d.Host),
		Step: step, Problem: st.TransferTrouble(v),
	}
}

// askProgress leaves out a host that does not answer.
func askProgress(ctx context.Context, hosts map[id.Host]bulk.Peer) map[id.Disk]bulk.Progress {
	ctx, cancel := context.WithTimeout(ctx, progressPatience)
	defer cancel()
	all := map[id.Disk]bulk.Progress{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, host := range hosts {
		asking.Go(func() {
			var answer map[id.Disk]bulk.Progress
			_ = host.Call(ctx, bulk.ProgressPath, struct{}{}, nil, &answer)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(all, answer)
		})
	}
	asking.Wait()
	return all
}
