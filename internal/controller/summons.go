package controller

import (
	"context"
	"net"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// summonWitnesses has the leader show the witnesses where it is, since every host may have been off while all controllers were replaced.
// A witness heeds that only if it is dark and no controller answers it. The other hosts then find the way by asking the witnesses.
//
// A restore empties the panel, so one that is only a trial summons no host of the real cluster.
func (c *controller) summonWitnesses(ctx context.Context, conn *net.UDPConn) {
	source := source{find: c.findSource}
	for pause.For(ctx, timing.Renew) == nil {
		if c.leadership.Load().leader != c.Node.ID {
			continue
		}
		for _, seat := range c.replica.State().Ledger().Panel().Seats {
			_, _, _ = conn.WriteMsgUDPAddrPort([]byte{byte(wire.KindSummons)}, source.get(), seat.Addr.IP()) // else next time
		}
	}
}
