package frame

import (
	"context"
	"net/http"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// localRoutes are all that the local socket serves. It makes only an operator's token, and every other change needs one, which the trail then names.
var localRoutes = []string{"GET /v1/status", "GET /metrics", "POST /v1/tokens"}

type localKey struct{}

// Local returns the handler for the socket in the controller's folder. Its callers show no token:
// whoever can open that socket can also read the authority's key and the whole state.
func (s *Server) Local() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), localKey{}, true)))
	})
}

func (c *Caller) IsLocal() bool { return c.Request.Context().Value(localKey{}) != nil }

func (c *Caller) admitLocal() error {
	if !slices.Contains(localRoutes, c.Request.Pattern) {
		return Fail(client.CodeForbidden, "", "the local socket serves only %q: use a token for the rest", localRoutes)
	}
	c.Token, c.Attempt = &model.Token{Role: model.RoleOperator}, nil // keys belong to tokens, and a repeated secret makes no second token
	return c.reserve()
}

// Withheld returns the part of a status that is about the controllers alone. A controller with no quorum cannot tell
// whether the others have revoked the caller's token, so it says nothing of tenants, VMs or hosts.
func Withheld(s *client.Status) client.Status {
	return client.Status{
		Withheld: true, Problems: s.Problems, Epoch: s.Epoch, Version: s.Version, Controllers: s.Controllers,
		Hosts: map[client.Lease]int{}, HostReleases: map[string]int{}, Witnesses: []string{}, Rollouts: []client.Rollout{},
	}
}
