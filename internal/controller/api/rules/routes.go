// Package rules has the API's routes for a tenant's policy: groups, rules, address lists, blocks, quarantines, policy files and previews.
package rules

import "github.com/palisade-cloud/palisade/internal/controller/api/frame"

type routes struct{ *frame.Server }

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{server}
	s.groupRoutes()
	s.ruleSetRoutes()
	s.blockRoutes()
	s.listRoutes()
	s.listTextRoute()
	s.dryRunRoutes()
	s.policyRoutes()
	s.quarantineRoutes()
}
