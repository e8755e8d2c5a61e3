// Package fleet has the API's routes for the operator's machines and networks: hosts, racks, zones, pools and controllers.
package fleet

import "github.com/palisade-cloud/palisade/internal/controller/api/frame"

type routes struct{ *frame.Server }

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{server}
	s.certificateRoutes()
	s.clockRoutes()
	s.controllerRoutes()
	s.enrolRoutes()
	s.hostRoutes()
	s.networkRoutes()
	s.poolRoutes()
	s.rackRoutes()
	s.zoneRoutes()
}
