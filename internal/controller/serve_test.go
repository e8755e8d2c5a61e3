package controller_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/home"
)

// start runs a controller until stop is called, or the test ends.
func start(t *testing.T, f home.Founder, adjust ...func(*controller.Config)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	cfg := controller.Config{Node: apitest.Must(home.OpenController(f.Dir)), Log: slog.New(slog.DiscardHandler)}
	for _, change := range adjust {
		change(&cfg)
	}
	var running sync.WaitGroup
	running.Go(func() {
		defer cfg.Node.Close()
		if err := controller.Run(ctx, cfg); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func accepts(t *testing.T, f home.Founder) bool {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.Listen.API)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func TestAControllerTakesNoClientWhileItCouldOnlyKeepItWaiting(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 3)
	start(t, founders[0])
	start(t, founders[1])
	stop := start(t, founders[2])
	operator.Endpoints = operator.Endpoints[2:]
	c := apitest.Must(operator.Client()).WithRetryFor(time.Minute)
	token := operatorToken(t, c, time.Hour)
	stop()
	began := time.Now()
	start(t, founders[2])
	eventually(t, "it accepts connections", func() bool { return accepts(t, founders[2]) })
	if took := time.Since(began); took < core.Silence {
		t.Errorf("it accepted a connection after %v, while it was still silent to the others", took)
	}
	if !works(t, c, token) {
		t.Error("it does not know the token")
	}
}

func TestAControllerWithNoQuorumStillOpensItsAPI(t *testing.T) {
	t.Parallel()
	founders, _ := found(t, 3)
	start(t, founders[0])
	eventually(t, "it accepts connections", func() bool { return accepts(t, founders[0]) })
}
