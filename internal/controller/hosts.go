package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"

	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// maxHostRequest holds a console's text.
const maxHostRequest = 4 << 20

// serveHosts gives hosts their keys and their VMs' calls, and renews certificates.
func (c *controller) serveHosts(ctx context.Context, l net.Listener) error {
	mux := http.NewServeMux()
	handleHost(mux, wire.KeysPath, func(w http.ResponseWriter, r hostRequest, _ *struct{}) error {
		c.keyRequests.note(c.Now(), r.host)
		if err := c.log.Read(r); err != nil {
			return err
		}
		keys, err := c.replica.Keys(r.host, r.key)
		if err == nil {
			_, err = w.Write(wire.Marshal(keys))
		}
		return err
	})
	handleHost(mux, wire.CallsPath, func(w http.ResponseWriter, r hostRequest, _ *struct{}) error {
		if !c.admits(r) {
			return errNotAdmitted
		}
		_, err := w.Write(wire.Marshal(c.calls.take(r.host)))
		return err
	})
	handleHost(mux, wire.ResultPath, func(_ http.ResponseWriter, r hostRequest, result *wire.Result) error {
		if !c.admits(r) {
			return errNotAdmitted
		}
		c.calls.finish(r.host, result)
		return nil
	})
	handleHost(mux, wire.NamePath, c.answerName)
	handleHost(mux, wire.SignPath, c.newSigner())
	server := &http.Server{
		Handler: c.unlessHalted(mux), ErrorLog: slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
		ReadTimeout: timing.Transfer, IdleTimeout: 2 * timing.Lease,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateActive {
				conn.(*tls.Conn).NetConn().(*turnConn).shaken()
			}
		},
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			wire.GatewayProtocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				conn.NetConn().(*turnConn).shaken()
				if err := c.takeVMsCall(ctx, conn); err != nil {
					c.Log.Debug("cannot take a VM's call to the API", "from", conn.RemoteAddr(), "err", err)
				}
			},
			pki.RenewalProtocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
				conn.NetConn().(*turnConn).shaken()
				if err := c.renewCertificate(ctx, conn); err != nil {
					c.Log.Debug("cannot renew a host's certificate", "from", conn.RemoteAddr(), "err", err)
				}
			},
		},
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(turnListener{l, newCPUSlots()}, c.Node.HostsTLS())); ctx.Err() == nil {
		return fmt.Errorf("serving hosts: %w", err)
	}
	return nil
}

// hostRequest says which host has asked, and with which key. The state may no longer admit it.
type hostRequest struct {
	context.Context
	host id.Host
	key  [32]byte
}

var errNotAdmitted = errors.New("this host is not enrolled")

func (c *controller) admits(r hostRequest) (ok bool) {
	c.Peek(func(s *store.View) { ok = s.Admits(r.host, r.key) })
	return ok
}

func handleHost[T any](mux *http.ServeMux, path string, handle func(http.ResponseWriter, hostRequest, *T) error) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		err := func() error {
			host, key, err := pki.PeerHost(*r.TLS)
			if err != nil {
				return err
			}
			body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxHostRequest))
			if err != nil {
				return err
			}
			in := new(T)
			if err := wire.Unmarshal(body, in); err != nil {
				return err
			}
			return handle(w, hostRequest{r.Context(), host, key}, in)
		}()
		if err != nil {
			// An agent logs the text and tries again, whatever the cause.
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func (c *controller) renewCertificate(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Lease)
	defer cancel()
	host, key, err := pki.PeerHost(conn.ConnectionState())
	if err != nil {
		return err
	}
	if err := c.log.Read(ctx); err != nil {
		return err
	}
	if !c.admits(hostRequest{ctx, host, key}) {
		return errNotAdmitted
	}
	return c.Node.CA.Renew(conn, c.Present().Date().Time())
}
