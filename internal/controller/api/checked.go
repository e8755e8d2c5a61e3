package api

import (
	"net/http"

	"github.com/palisade-cloud/palisade/client"
)

// aboutThisController are the routes by which an operator finds a controller that has halted, or has no quorum. They wait for no check.
var aboutThisController = []string{"GET /v1/status", "GET /v1/digest", "GET /metrics", "GET /healthz", "GET /readyz"}

// CheckTimeout allows for two commits: the one that was under way when the state was reached, and the one that holds its check.
const CheckTimeout = 2 * quorumTimeout

// release waits until every state that the request can have seen is known to be the cluster's. Failing that, it answers
// with a refusal and returns false. It stands at the way out, so that a request waits once, however often it looks at the state.
func (a *answer) release() bool {
	c := a.caller
	c.endTurn()
	if !a.held || a.status == http.StatusServiceUnavailable || a.status == http.StatusTooManyRequests ||
		c.server.backend.Consensus().AwaitChecked(c.request.Context(), CheckTimeout) == nil {
		return true
	}
	clear(c.header)
	c.writeError(fail(client.CodeUnavailable, "",
		"this controller cannot confirm that its state is the cluster's: try another, or retry; repeat a write with the same Idempotency-Key"))
	a.replaced = true
	return false
}
