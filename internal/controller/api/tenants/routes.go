// Package tenants has the API's routes for tenants, their tokens and sign-ins, and for whole changes.
package tenants

import "github.com/palisade-cloud/palisade/internal/controller/api/frame"

type routes struct{ *frame.Server }

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{server}
	s.changeRoutes()
	s.defaultQuotaRoutes()
	s.reviewRoutes()
	s.sessionRoutes()
	s.tenantRoutes()
	s.tokenRoutes()
}
