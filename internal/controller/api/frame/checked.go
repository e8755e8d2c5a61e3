package frame

import (
	"net/http"

	"github.com/palisade-cloud/palisade/client"
)

// checkTimeout allows for two commits: the one that was under way when the result came, and the one that holds its check.
const checkTimeout = 2 * QuorumTimeout

// Release waits until the log holds the check of the request's own write, if it made one. Failing that, it answers with a refusal
// and returns false. It stands at the way out, so that the check commits while the hosts take the change in.
func (a *answer) Release() bool {
	c := a.caller
	c.EndTurn()
	if c.wrote == 0 || a.status == http.StatusServiceUnavailable || a.status == http.StatusTooManyRequests {
		return true
	}
	if c.Server.Backend.Consensus().AwaitLogged(c.Server.checkWait.next(), uint64(c.wrote)) == nil {
		return true
	}
	clear(c.header)
	c.writeError(Fail(client.CodeUnavailable, "",
		"this controller cannot confirm that its state is the cluster's: try another, or retry; repeat a write with the same Idempotency-Key"))
	a.replaced = true
	return false
}
