package controller

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

// recorder feeds the history. Its methods are called as the log calls the machine.
type recorder struct {
	*history.Store
	batch [][]model.Record
	peers *http.Client
}

func (h *recorder) applied(r *replica.Replica, results []replica.Applied) {
	h.batch = h.batch[:0]
	for i := range results {
		h.batch = append(h.batch, results[i].Records)
	}
	h.Add(r.State().Ledger().Version(), h.batch...)
	clear(h.batch)
}

func (h *recorder) restored(r *replica.Replica) {
	h.Loaded(r.State().Ledger().Version())
}

// before makes the history durable before a snapshot lets the log drop its commands.
func (h *recorder) before(save func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		if err := h.Sync(); err != nil {
			return err
		}
		return save(w)
	}
}

// openHistory returns what closes it.
func (c *controller) openHistory() (closeIt func(), err error) {
	trust, err := client.ClusterTLS(c.Node.CA.CertificatePEM())
	if err != nil {
		return nil, err
	}
	if c.history.Store, err = c.Node.OpenHistory(c.Retention, c.Log); err != nil {
		return nil, err
	}
	c.history.peers = &http.Client{Transport: &http.Transport{
		TLSClientConfig: trust, TLSHandshakeTimeout: 2 * time.Second, ResponseHeaderTimeout: 5 * time.Second,
		DialContext: (&net.Dialer{Timeout: 2 * time.Second, Control: reachable.FromAfar}).DialContext,
	}}
	return func() {
		c.history.peers.CloseIdleConnections()
		_ = c.history.Close() // the log still has what is not written
	}, nil
}

func (c *controller) historyAt(addr string) history.Peer {
	return history.Peer{Client: c.history.peers, Addr: addr, Secret: c.Node.HistorySecret()}
}

func (c *controller) writeHistory(ctx context.Context) { c.history.Write(ctx, c.reading, c.Now) }

func (c *controller) repairHistory(ctx context.Context) {
	c.history.Repair(ctx, func() (peers []history.Fetch, all bool) {
		for _, other := range c.replica.State().Controllers() {
			if other.Node == uint64(c.Node.ID) {
				all = true // a state from before it joined may lack others too, and a restore's lists none
			} else {
				peers = append(peers, c.historyAt(other.APIAddr).Fetch)
			}
		}
		return peers, all
	}, c.reading)
}
