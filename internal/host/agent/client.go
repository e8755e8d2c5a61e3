package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent/core"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// newClient keeps a connection only while calls come one after another.
func newClient(cfg Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			timeout := time.AfterFunc(timing.Connect, func() {
				yieldToReads()
				cancel(fmt.Errorf("connecting to %s: %w", addr, os.ErrDeadlineExceeded))
			})
			defer timeout.Stop()
			conn, err := cfg.Dial(ctx, addr)
			if err != nil {
				return nil, cmp.Or(context.Cause(ctx), err)
			}
			return conn, nil
		},
		TLSClientConfig: cfg.TLS, TLSHandshakeTimeout: timing.Transfer, IdleConnTimeout: timing.Lease, DisableCompression: true,
	}}
}

// yieldToReads comes before a wait is given up. Go runs a timer that is due ahead of the goroutines whose sockets are ready,
// so a host that is short of CPU would spend it on asking again for what it has already been sent.
func yieldToReads() { runtime.Gosched() }

// post sends a request to a replica, and decodes its answer into out unless that is nil.
func (d *daemon) post(ctx context.Context, to policy.Endpoint, path string, in, out any) error {
	return d.postBy(ctx, d.client, to, path, in, out)
}

func (d *daemon) postBy(ctx context.Context, client *http.Client, to policy.Endpoint, path string, in, out any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.String()+path, bytes.NewReader(wire.Marshal(in)))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		if ctx.Err() == nil {
			client.CloseIdleConnections() // what broke this one may have broken them, and each would take as long to tell
		}
		if d.Certificate != nil {
			return d.Certificate.Explain(err)
		}
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return errors.New(string(bytes.TrimSpace(body)))
	case out == nil:
		return nil
	}
	return wire.Unmarshal(body, out)
}

func (d *daemon) AskForKeys(request *core.KeyRequest) {
	if d.transfers.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(d.transfers.ctx)
	d.abandon = cancel
	d.transfers.Go(func() {
		defer cancel()
		var keys wire.EpochKeys
		err := d.post(ctx, request.From, wire.KeysPath, nil, &keys)
		d.client.CloseIdleConnections()
		if err == nil && d.isNew(keys.Epoch) {
			d.disk.Lock()
			defer d.disk.Unlock() // or a save that lacks the epoch could come between
			err = d.saveEpoch(keys.Epoch)
		}
		d.conclude(func(time.Time) { d.core.Keyed(request, keys, err) })
	})
}

func (d *daemon) Abandon(*core.KeyRequest) { d.abandon() }

// conclude gives the core the outcome of a transfer, unless the agent is stopping.
func (d *daemon) conclude(event func(now time.Time)) {
	if d.transfers.ctx.Err() == nil {
		d.do(event)
	}
}

func (d *daemon) Decode(p *core.Pull, answer []byte) {
	if d.transfers.ctx.Err() != nil {
		return
	}
	awaited := p.Awaited()
	d.transfers.Go(func() {
		pulled, err := d.prepare(answer, awaited)
		d.conclude(func(now time.Time) { d.core.Pulled(now, p, pulled, err) })
	})
}

func (d *daemon) Prepare(a *core.Aside) {
	if d.transfers.ctx.Err() != nil {
		return
	}
	d.transfers.Go(func() {
		d.Filter.(filter.Preparer).PrepareEdit(a.Edit)
		d.conclude(func(now time.Time) { d.core.Prepared(now, a) })
	})
}

// largeEdit is zero unless the filter prepares edits.
func (d *daemon) largeEdit() int {
	if _, prepares := d.Filter.(filter.Preparer); prepares {
		return filter.LargeEdit
	}
	return 0
}

func (d *daemon) prepare(encoded []byte, awaited bool) (*core.Pulled, error) {
	answer := new(wire.Pulled)
	if err := answer.Decode(encoded); err != nil {
		return nil, err
	}
	if d.OnPulled != nil {
		d.OnPulled(answer)
	}
	pulled, err := d.decodeInTurn(answer, len(encoded), awaited)
	slow, prepares := d.Filter.(filter.Preparer)
	if err != nil || !prepares {
		return pulled, err
	}
	for _, k := range pulled.Catchups {
		if k.Table != nil {
			slow.Prepare(k.Tenant, k.Table)
		} else {
			slow.PrepareEdit(k.Edit)
		}
	}
	return pulled, nil
}

// decoding keeps large answers to a part of the process's cores, so that renewals never queue behind them.
var decoding = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// decodeInTurn makes no answer wait that the lease awaits. A host has only a few such pulls, and would shed a tenant whose answer waited.
func (d *daemon) decodeInTurn(answer *wire.Pulled, size int, awaited bool) (*core.Pulled, error) {
	if size > wire.MaxDatagram && !awaited {
		decoding <- struct{}{}
		defer func() { <-decoding }()
	}
	return core.Decode(answer, d.Host)
}
