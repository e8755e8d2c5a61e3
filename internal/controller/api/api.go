// Package api serves Palisade's HTTP API from one replica. The OpenAPI document is made from the same
// declarations that route the requests.
//
// Its packages import one way: frame, view, compile, edits, trail, the other groups of routes, and last status.
package api

import (
	"github.com/palisade-cloud/palisade/internal/controller/api/explain"
	"github.com/palisade-cloud/palisade/internal/controller/api/fleet"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/rules"
	"github.com/palisade-cloud/palisade/internal/controller/api/signin"
	"github.com/palisade-cloud/palisade/internal/controller/api/status"
	"github.com/palisade-cloud/palisade/internal/controller/api/tenants"
	"github.com/palisade-cloud/palisade/internal/controller/api/trail"
	"github.com/palisade-cloud/palisade/internal/controller/api/vms"
)

// What New takes and returns.
type (
	Backend = frame.Backend
	Options = frame.Options
	Server  = frame.Server
)

// New returns the API of a replica.
func New(backend Backend, opts Options) *Server {
	s := frame.New(backend, opts)
	explain.Register(s)
	fleet.Register(s)
	rules.Register(s)
	status.Register(s)
	signin.Register(s)
	tenants.Register(s)
	trail.Register(s)
	vms.Register(s)
	return s
}
