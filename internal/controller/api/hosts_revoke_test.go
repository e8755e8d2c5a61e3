package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestARevocationOfAHostIsDoneOnlyOnceItsLeaseIsLost(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := c.Operator.RevokeHost(brief, "host-3"); err == nil {
		t.Fatal("it is done while the host has its lease")
	}
	must(c.Operator.RevokeHost(t.Context(), "host-3", client.NoWait()))
	c.Fence("host-3") // and so lose it
	must(c.Operator.RevokeHost(t.Context(), "host-3"))
}
