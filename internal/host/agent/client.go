package agent

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"runtime"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// newClient keeps a connection only while pulls come one after another, as when VMs are being created.
func newClient(cfg Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, timing.Connect)
			defer cancel()
			return cfg.Dial(ctx, addr)
		},
		TLSClientConfig: cfg.TLS, TLSHandshakeTimeout: timing.Transfer, IdleConnTimeout: timing.Lease, DisableCompression: true,
	}}
}

// post sends a request to a replica, and decodes its answer into out unless that is nil.
func (d *daemon) post(ctx context.Context, to policy.Endpoint, path string, in, out any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.String()+path, bytes.NewReader(wire.Marshal(in)))
	if err != nil {
		return err
	}
	response, err := d.client.Do(request)
	if err != nil {
		if ctx.Err() == nil {
			d.client.CloseIdleConnections() // what broke this one may have broken them, and each would take as long to tell
		}
		if d.Certificate != nil {
			return d.Certificate.Explain(err)
		}
		return err
	}
	defer response.Body.Close()
	const trustedLength = 64 << 20
	body := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, trustedLength)+bytes.MinRead))
	switch _, err := body.ReadFrom(response.Body); {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return errors.New(string(bytes.TrimSpace(body.Bytes())))
	case out == nil:
		return nil
	}
	return wire.Unmarshal(body.Bytes(), out)
}

func (d *daemon) Pull(p *Pull) {
	ctx, cancel := context.WithCancel(d.transfers.ctx)
	d.pulls[p.lane] = cancel
	d.obtain(p, func(answer *wire.Pulled) error {
		defer cancel()
		return d.post(ctx, p.From, wire.PullPath, &p.Pull, answer)
	})
}

func (d *daemon) Fetched(p *Pull, parts [][]byte) {
	d.obtain(p, func(answer *wire.Pulled) error { return wire.Unmarshal(slices.Concat(parts...), answer) })
}

// obtain reads a pull's answer, and gives the core the outcome.
func (d *daemon) obtain(p *Pull, read func(*wire.Pulled) error) {
	if d.transfers.ctx.Err() != nil {
		return
	}
	d.transfers.Go(func() {
		pulled, err := d.prepare(read)
		if err == nil && d.isNew(pulled.Epoch) {
			d.disk.Lock()
			defer d.disk.Unlock() // or a save that lacks the epoch could come between
			err = d.saveEpoch(pulled.Epoch)
		}
		if d.transfers.ctx.Err() == nil {
			d.do(func(now time.Time) { d.core.Pulled(now, p, pulled, err) })
		}
	})
}

func (d *daemon) Abandon(p *Pull) { d.pulls[p.lane]() }

func (d *daemon) prepare(read func(*wire.Pulled) error) (*Pulled, error) {
	answer := new(wire.Pulled)
	if err := read(answer); err != nil {
		return nil, err
	}
	if d.OnPulled != nil {
		d.OnPulled(answer)
	}
	pulled, err := d.decodeInTurn(answer)
	if slow, ok := d.Filter.(filter.Preparer); ok && err == nil {
		for _, load := range pulled.Loads {
			slow.Prepare(load.Tenant, load.Table)
		}
		edits, _ := tenantsEdits(nil, nil, answer.Update.Edits, answer.Update.From) // the core reports what is malformed
		for _, e := range edits {
			slow.PrepareEdit(e)
		}
	}
	return pulled, err
}

// decoding keeps snapshots to a part of the process's cores, so that renewals never queue behind them.
var decoding = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

func (d *daemon) decodeInTurn(answer *wire.Pulled) (*Pulled, error) {
	if len(answer.Snapshots) > 0 {
		decoding <- struct{}{}
		defer func() { <-decoding }()
	}
	return Decode(answer, d.Host)
}

// Called fetches a replica's calls and answers each. If that fails, its client's request times out.
func (d *daemon) Called(replica policy.Endpoint) {
	if d.transfers.ctx.Err() != nil {
		return
	}
	post := func(path string, in, out any) error {
		ctx, cancel := context.WithTimeout(d.transfers.ctx, timing.MassFence)
		defer cancel()
		return d.post(ctx, replica, path, in, out)
	}
	d.transfers.Go(func() {
		vms, err := d.openDriver()
		if err != nil {
			return
		}
		var calls []wire.Call
		_ = post(wire.CallsPath, nil, &calls)
		for _, call := range calls {
			d.transfers.Go(func() {
				ctx, cancel := context.WithTimeout(d.transfers.ctx, vm.CallTimeout)
				defer cancel()
				answer, err := vms.Call(ctx, call.Call)
				result := &wire.Result{ID: call.ID, Answer: answer}
				if err != nil {
					result.Error = err.Error()
				}
				_ = post(wire.ResultPath, result, nil)
			})
		}
	})
}
