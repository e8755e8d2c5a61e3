// Package trail has the API's routes for the audit trail, events and usage.
package trail

import "github.com/palisade-cloud/palisade/internal/controller/api/frame"

type routes struct{ *frame.Server }

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{server}
	s.auditRoutes()
	s.eventRoutes()
	s.timeRoutes()
	s.usageRoutes()
}
