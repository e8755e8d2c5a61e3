// Package vms has the API's routes for VMs and what belongs to them: disks, snapshots, images, consoles, limits and floating addresses.
package vms

import "github.com/palisade-cloud/palisade/internal/controller/api/frame"

type routes struct{ *frame.Server }

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{server}
	s.vmRoutes()
	s.rescueRoutes()
	s.limitRoutes()
	s.consoleRoutes()
	s.seedRoutes()
	s.diskRoutes()
	s.diskStreamRoutes()
	s.moveRoutes()
	s.snapshotRoutes()
	s.floatingRoutes()
	s.imageRoutes()
}
