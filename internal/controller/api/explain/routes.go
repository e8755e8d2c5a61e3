// Package explain has the API's routes for asking why traffic passes or not, now or in the past, and who had an address.
package explain

import "github.com/palisade-cloud/palisade/internal/controller/api/frame"

type routes struct{ *frame.Server }

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{server}
	s.explainRoutes()
	s.probeRoutes()
	s.searchRoutes()
}
