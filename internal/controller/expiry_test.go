package controller_test

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// A token of one hour ends while the only controller is down for two.
func TestARefusalOfAnExpiredTokenIsFinal(t *testing.T) {
	t.Parallel()
	dir, at := t.TempDir(), node.AddressesAt(netip.AddrPortFrom(local.LoopbackBlock().Next(), node.APIPort))
	var operator access.Access
	apitest.Must(0, home.Found(func(a access.Access) error { operator = a; return nil },
		home.Founder{Dir: dir, ControllerSpec: home.ControllerSpec{Name: "c", Voter: true, Listen: at, Advertise: at}}))
	runAt := func(ahead time.Duration, use func(*client.Client)) {
		cfg := controller.Config{Node: apitest.Must(home.OpenController(dir)), Log: slog.New(slog.DiscardHandler), Wall: func() time.Time { return time.Now().Add(ahead) }}
		defer cfg.Node.Close()
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- controller.Run(ctx, cfg) }()
		c := apitest.Must(operator.Client()).WithRetryFor(time.Minute)
		apitest.Must(c.WhoAmI(ctx))
		use(c)
		stop()
		apitest.Must(0, <-ended)
	}
	var token *client.Token
	var ended, revived bool
	runAt(0, func(c *client.Client) { token = operatorToken(t, c, time.Hour) })
	runAt(2*time.Hour, func(c *client.Client) { ended = !works(t, c, token) })
	runAt(0, func(c *client.Client) { revived = works(t, c, token) })
	if !ended || revived {
		t.Errorf("it was refused: %v; it works again: %v", ended, revived)
	}
}
