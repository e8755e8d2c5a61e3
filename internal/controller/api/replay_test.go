package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestARestartedControllerCountsNothingAgain(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	restarted := c.Controllers[0]
	must(0, restarted.Stop())
	must(0, restarted.Start())
	must(0, c.Await(ctx, "health", func(s *client.Status) bool { return s.Healthy }))
	var metrics bytes.Buffer
	must(0, only(c, restarted).Do(ctx, http.MethodGet, "/metrics", nil, &metrics))
	if !strings.Contains(metrics.String(), "\npalisade_joins_total 0\n") {
		t.Errorf("no host has joined since the restart, and the metrics are\n%s", &metrics)
	}
}

func TestAStuckRolloutKeepsItsAgeThroughARestart(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	for _, h := range c.Hosts {
		must(0, h.Stop())
	}
	must(c.Client.AddPool(ctx, client.PoolSpec{CIDR: "10.65.0.0/24"}, client.NoWait()))
	committed, restarted := time.Now(), c.Controllers[0]
	time.Sleep(time.Second)
	must(0, restarted.Stop())
	must(0, restarted.Start())
	must(only(c, restarted).WithRetryFor(time.Minute).WhoAmI(ctx))
	least := time.Since(committed).Milliseconds()
	status := must(only(c, restarted).Status(ctx))
	var metrics bytes.Buffer
	must(0, only(c, restarted).Do(ctx, http.MethodGet, "/metrics", nil, &metrics))
	_, after, _ := strings.Cut(metrics.String(), "\npalisade_oldest_rollout_seconds ")
	var seconds float64
	must(fmt.Sscan(after, &seconds))
	if len(status.Rollouts) == 0 || status.Rollouts[0].AgeMS < least || int64(seconds*1000) < least {
		t.Errorf("after %d ms, the metric has %v s, and the status has %+v", least, seconds, status.Rollouts)
	}
}
