package controller

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// takeVMsCall serves a connection that has chosen wire.GatewayProtocol, and returns when that ends. A host speaks only for its own VMs.
func (c *controller) takeVMsCall(ctx context.Context, conn *tls.Conn) error {
	host, key, err := pki.PeerHost(conn.ConnectionState())
	if err != nil {
		return err
	}
	if !c.admits(hostRequest{ctx, host, key}) {
		return errNotAdmitted
	}
	var caller id.VM
	_ = conn.SetDeadline(time.Now().Add(timing.Transfer)) // If that fails, so does the read.
	if err := binary.Read(conn, binary.BigEndian, &caller); err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Time{})
	var tenant id.Tenant
	c.Peek(func(s *store.View) {
		if v := s.FindVM(caller); v != nil && (v.Host == host || v.Second.Host == host) {
			tenant = v.Tenant
		}
	})
	if tenant == id.Fleet {
		return fmt.Errorf("%s is not known to be on %s", caller, host)
	}
	ended, err := c.vmCalls.Offer(conn, tenant)
	if err != nil {
		return err
	}
	if _, err := conn.Write([]byte{1}); err != nil {
		return err
	}
	<-ended
	return nil
}
