package controller

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// recorder feeds the history. Its methods are called as the log calls the machine.
type recorder struct {
	*history.Store
	batch []state.Record
}

func (h *recorder) applied(r *replica.Replica, results []replica.Applied) {
	h.batch = h.batch[:0]
	for i := range results {
		h.batch = append(h.batch, results[i].Records...)
	}
	var version id.Version
	r.View(func(s *state.State) { version = s.Ledger().Version() })
	h.Add(version, h.batch)
	clear(h.batch)
}

func (h *recorder) restored(r *replica.Replica) {
	var version id.Version
	var oldTrail []state.Record
	r.View(func(s *state.State) { version, oldTrail = s.Ledger().Version(), s.TakeOldTrail() })
	h.Loaded(version, oldTrail)
}

// before makes the history durable before a snapshot lets the log drop its commands.
func (h *recorder) before(save func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		h.Sync()
		return save(w)
	}
}

func (c *controller) repairHistory(ctx context.Context) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.Node.CA.CertificatePEM())
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, TLSHandshakeTimeout: 2 * time.Second, ResponseHeaderTimeout: 5 * time.Second,
	}}
	defer client.CloseIdleConnections()
	c.history.Repair(ctx, func() (peers []history.Fetch) {
		c.replica.View(func(s *state.State) {
			for _, other := range s.Controllers() {
				if other.Node != uint64(c.Node.ID) {
					peers = append(peers, history.Peer(client, other.APIAddr, c.Node.HistorySecret()))
				}
			}
		})
		return peers
	})
}
