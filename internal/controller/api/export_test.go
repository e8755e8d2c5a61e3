package api

import "github.com/palisade-cloud/palisade/internal/controller/api/share"

var ChangeMembers = (*Server).changeMembers

func (s *Server) SetYield(yield func()) { s.yield = yield }

func (s *Server) SortTurns() *share.Turns { return s.longReads }
