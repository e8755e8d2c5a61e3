package agent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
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
		TLSClientConfig: cfg.TLS, TLSHandshakeTimeout: timing.MassFence, IdleConnTimeout: timing.Lease, DisableCompression: true,
	}}
}

var errNoAnswer = errors.New("it did not answer in time")

// bodyPatience is how many times longer than its beginning a whole answer may take.
const bodyPatience = 10

// post sends a request to a replica, and decodes its answer into out unless that is nil.
func (d *daemon) post(to policy.Endpoint, path string, patience time.Duration, in, out any) error {
	ctx, cancel := context.WithCancelCause(d.ctx)
	defer cancel(nil)
	timer := time.AfterFunc(patience, func() { cancel(errNoAnswer) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.String()+path, bytes.NewReader(wire.Marshal(in)))
	if err != nil {
		return err
	}
	response, err := d.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	timer.Reset(bodyPatience * patience)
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

func (d *daemon) Pull(p *Pull) {
	d.tasks.Go(func() {
		pulled, err := d.pull(p)
		d.do(func(now time.Time) { d.core.Pulled(now, p, pulled, err) })
	})
}

func (d *daemon) pull(p *Pull) (*Pulled, error) {
	answer := new(wire.Pulled)
	if err := d.post(p.From, wire.PullPath, p.Patience, &p.Pull, answer); err != nil {
		return nil, err
	}
	pulled, err := Decode(answer)
	if slow, ok := d.Filter.(filter.Preparer); ok && err == nil {
		for _, load := range pulled.Loads {
			slow.Prepare(load.Tenant, load.Table)
		}
	}
	return pulled, err
}

// Called fetches a replica's calls and answers each. If that fails, its client's request times out.
func (d *daemon) Called(replica policy.Endpoint) {
	d.tasks.Go(func() {
		var calls []wire.Call
		_ = d.post(replica, wire.CallsPath, timing.Lease, nil, &calls)
		for _, call := range calls {
			d.tasks.Go(func() {
				ctx, cancel := context.WithTimeout(d.ctx, vm.CallTimeout)
				defer cancel()
				answer, err := d.Driver.Call(ctx, call.Call)
				result := &wire.Result{ID: call.ID, Answer: answer}
				if err != nil {
					result.Error = err.Error()
				}
				_ = d.post(replica, wire.ResultPath, timing.Lease, result, nil)
			})
		}
	})
}
