package controller

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestALeaderSummonsAWitnessThatIsOffUnlessItsClusterIsRestored(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"as it was": false, "restored as a trial": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own, witness := apitest.Must(listenForDatagrams(t.Context(), "127.0.0.1:0")), apitest.Must(listenForDatagrams(t.Context(), "127.0.0.1:0"))
			defer own.Close()
			defer witness.Close()
			c := &controller{Config: Config{Node: new(home.Controller)}, replica: replica.New(time.Now(), replica.Config{Salt: 1})}
			c.Node.ID = 1
			c.leadership.Store(&leadership{leader: 1})
			must := func(command apply.Command) model.Result {
				result := apitest.Must(c.replica.Apply(time.Now(), [][]byte{command.Encode()}))[0].Result
				if result.Err != nil {
					t.Fatal(result.Err)
				}
				return result
			}
			operator := must(apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken("secret"), Revision: revision.Current}}).Token
			h := must(apply.Command{Actor: operator, EnrolHost: &apply.EnrolHost{Name: "h", Capacity: model.Size{CPUs: 1, MemoryMiB: 1024}, Key: model.HashToken("h")}}).Host
			at := policy.EndpointFrom(witness.LocalAddr().(*net.UDPAddr).AddrPort())
			must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Tunnel: policy.Endpoint{Addr: at.Addr, Port: 1}, Witness: at, Lease: time.Second}}})
			must(apply.Command{Rollout: &rollout.Command{Panel: &rollout.PanelChange{Seats: []rollout.Seat{{Host: h, Addr: at}}}}})
			patience := time.Minute
			if restored {
				must(apply.Command{Restore: &apply.Restore{Epoch: 2, OperatorToken: model.HashToken("secret"), Revision: revision.Current}})
				patience = 2 * timing.Renew
			}
			must(apply.Command{Actor: operator, DeclareHostOff: &apply.HostCommand{Host: h}})

			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			running.Go(func() { c.summonWitnesses(ctx, own) })
			apitest.Must(0, witness.SetReadDeadline(time.Now().Add(patience)))
			datagram := make([]byte, 8)
			if n, err := witness.Read(datagram); (err == nil) == restored || err == nil && wire.KindOf(datagram[:n]) != wire.KindSummons {
				t.Errorf("the witness reads %x, with %v", datagram[:n], err)
			}
		})
	}
}
