package api

var ChangeMembers = (*Server).changeMembers

func (s *Server) SetYield(yield func()) { s.yield = yield }
