package api_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// newcomer has listened for two seconds, and heard no host.
type newcomer struct{ api.Backend }

func (newcomer) Fleet() rollout.Overview { return rollout.Overview{} }

func (newcomer) AwaitFleet(_ context.Context, silence time.Duration) error {
	if silence > 2*time.Second {
		return context.DeadlineExceeded
	}
	return nil
}

func TestAControllerThatHasBarelyListenedDeclaresNoHostOff(t *testing.T) {
	c := apitest.Start(t)
	server := api.New(newcomer{c.Backend}, api.Options{})
	if got := serveAsOperator(t, c, server, http.MethodGet, "/v1/hosts/host-1"); got.Code != http.StatusOK {
		t.Errorf("a read gives %d %s", got.Code, got.Body)
	}
	if got := serveAsOperator(t, c, server, http.MethodPost, "/v1/hosts/host-1/declare-off"); got.Code != http.StatusServiceUnavailable {
		t.Errorf("the declaration gives %d %s", got.Code, got.Body)
	}
}
