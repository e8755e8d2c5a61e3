package api_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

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
