package model

// machine is what a filter holds, which outlasts its agent.
type machine struct {
	token, head    uint8
	session, panel uint8 // session is 0 once it is known to be fenced
	returned       uint8 // the latest session that it gave back
}

// request is the one request for a lease that the search follows.
type request struct {
	machine, session uint8 // session is 0 while it is not armed

	reader  tenure // the leader's role when the read began
	read    uint8  // the version of a read that is not yet confirmed
	granted uint8  // the version of a grant

	panels           Mask // those whose vouches the host would use
	relayed, vouched Mask // witnesses
	used             bool
}

func (r request) armed() bool { return r.session != 0 }

// machineSteps covers updates from replicas that lag by any amount, joins, shutdowns and reboots.
func (m Leases) machineSteps(s LeaseState, i int, visit func(Step, LeaseState)) {
	h := s.machines[i]
	for version := uint8(1); version <= s.version; version++ {
		if version <= h.head && m.Flaw != HeadGoesBack {
			continue
		}
		next := s
		m.update(&next, i, version)
		visit(Step{"machine %[1]d applies version %[2]d", i, int(version)}, next)
		if m.Flaw == AckBeforeApply || m.Flaw == AckBeforeMemo {
			next.machines[i], next.request = h, s.request
			if m.Flaw == AckBeforeMemo {
				next.machines[i].head = version
			}
			visit(Step{"machine %[1]d acknowledges version %[2]d, and its agent restarts", i, int(version)}, next)
		}
	}
	if h.head != 0 && h.session == 0 {
		next := s
		next.joins[h.token] = s.views[h.head].latest
		visit(Step{"machine %[1]d asks to join", i, 0}, next)
	}
	if h.session != 0 && s.returned.size() < m.Returns && m.leaseOutlastsReturn(s.request, i) {
		next := s
		next.returned |= Of(int(h.session))
		next.machines[i].session, next.machines[i].returned = 0, h.session
		visit(Step{"machine %[1]d gives session %[2]d back", i, int(h.session)}, next)
	}
	if int(s.reboots) < m.Reboots && (!s.request.armed() || int(s.request.machine) != i) { // else the lease would end
		s.machines[i] = machine{token: 3 + s.reboots}
		s.reboots++
		visit(Step{"machine %[1]d reboots with token %[2]d", i, int(s.machines[i].token)}, s)
	}
}

// leaseOutlastsReturn reports whether the request that the search follows could still give a lease after a machine's return.
// Closing a filter ends its lease and voids its requests, and the search has no use for such a run.
func (m Leases) leaseOutlastsReturn(r request, machine int) bool {
	switch {
	case !r.armed() || int(r.machine) != machine:
		return true
	case r.used:
		return m.Flaw == ReturnBeforeClose
	}
	return m.Flaw == AnswerAfterReturn
}

// update applies a version and acknowledges it.
func (m Leases) update(s *LeaseState, i int, version uint8) {
	h, v, r := &s.machines[i], s.views[version], &s.request
	if m.Flaw != PanelWithoutFence || v.panel == h.panel {
		h.session = 0
		if !v.fenced && s.tokens[v.latest] == h.token && (v.latest > h.returned || m.Flaw == ReturnedResumes) {
			h.session = v.latest
		}
	}
	if r.armed() && int(r.machine) == i && v.panel != h.panel && m.Flaw != LeftPanelCounts {
		r.panels = 0
	}
	h.head, h.panel = version, v.panel
	s.leader.acked[h.token] = max(s.leader.acked[h.token], version)
	if !r.armed() {
		s.leader.knewPanel[h.token] = v.panel
	} else if int(r.machine) == i && r.session == h.session {
		r.panels |= Of(int(h.panel))
	}
}

// requestSteps arms the request, and uses the first answer. The host need not drop it on hearing of a fence.
func (m Leases) requestSteps(s LeaseState, visit func(Step, LeaseState)) {
	r := s.request
	for i, h := range s.machines {
		if r.armed() || h.session == 0 {
			continue
		}
		next := s
		next.request.machine, next.request.session = uint8(i), h.session
		next.request.panels = Of(int(h.panel))
		m.arm(&next)
		visit(Step{"machine %[1]d arms a lease for session %[2]d", i, int(h.session)}, next)
	}
	if !r.armed() {
		return
	}
	s.request.used = true
	first := s.unleased.has(int(r.session))
	if i := int(r.machine); r.granted != 0 && (!first || r.granted > 1 || m.Flaw == FirstLeaseWaived) {
		next := s
		if r.granted > s.machines[i].head && m.Flaw != GrantWithoutUpdate {
			m.update(&next, i, r.granted)
		}
		visit(Step{"the host uses the grant", 0, 0}, next)
	}
	for panel, seats := range m.Panels {
		if r.panels.has(panel) && (r.vouched&seats).size() >= majority(seats.size()) && (!first || m.Flaw == FirstLeaseVouched) {
			visit(Step{"the host uses the vouches of panel %[1]d", panel, 0}, s)
		}
	}
}
