package model

// This file is the hosts' half of Leases.

// streamSteps covers updates from replicas that lag by any amount, joins, restarts and reboots.
func (m Leases) streamSteps(s LeaseState, i int, visit func(Step, LeaseState)) {
	h := s.machines[i]
	for version := max(1, h.head); version <= s.version; version++ {
		next := s
		m.update(&next, i, version)
		visit(Step{"machine %[1]d applies version %[2]d", i, int(version)}, next)
		if m.Flaw == AckBeforeApply || m.Flaw == AckBeforeMemo {
			next.machines[i] = h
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
	next := s
	next.machines[i].renewal, next.machines[i].poll = ticket{}, ticket{}
	visit(Step{"the agent of machine %[1]d restarts", i, 0}, next)
	if int(s.reboots) < m.Reboots {
		next.machines[i] = machine{token: 3 + s.reboots}
		next.reboots++
		visit(Step{"machine %[1]d reboots with token %[2]d", i, int(next.machines[i].token)}, next)
	}
}

// update follows Link.describe and Core.stand.
func (m Leases) update(s *LeaseState, i int, version uint8) {
	h, v := &s.machines[i], s.views[version]
	var session uint8
	if !v.fenced && s.tokens[v.latest] == h.token {
		session = v.latest
	}
	if session != h.session && (m.Flaw != PanelWithoutFence || v.panel == h.panel) {
		h.session, h.leased, h.renewal, h.poll = session, false, ticket{}, ticket{}
	}
	if v.panel != h.panel {
		h.panel, h.poll = v.panel, ticket{}
	}
	h.head, s.acked[h.token] = version, max(s.acked[h.token], version)
}

// leaseSteps covers renewals by a replica and by the witnesses.
func (m Leases) leaseSteps(s LeaseState, i int, visit func(Step, LeaseState)) {
	h, armed := s.machines[i], ticket{true, s.waiting}
	extend := func(h *machine, t ticket) {
		if m.Flaw == LeaseFromReceipt {
			t = armed
		}
		h.lease = ticket{true, h.lease.outlives | t.outlives}
	}
	if h.session != 0 {
		next := s
		next.machines[i].renewal, next.machines[i].grantedAt = armed, 0
		visit(Step{"machine %[1]d asks a replica", i, 0}, next)
	}
	if h.grantedAt != 0 {
		next := s
		m.update(&next, i, max(h.head, h.grantedAt))
		extend(&next.machines[i], h.renewal)
		next.machines[i].leased, next.machines[i].renewal = true, ticket{}
		visit(Step{"machine %[1]d uses the replica's lease", i, 0}, next)
	}

	if h.leased {
		next := s
		if next.machines[i].poll = armed; m.Flaw != MixedVouches {
			next.machines[i].vouched = 0
		}
		visit(Step{"machine %[1]d asks panel %[2]d", i, int(h.panel)}, next)
	}
	if seats := m.Panels[h.panel]; h.poll.running && (h.vouched&seats).size() >= majority(seats.size()) {
		extend(&s.machines[i], h.poll)
		s.machines[i].poll = ticket{}
		visit(Step{"machine %[1]d uses the witnesses' lease", i, 0}, s)
	}
}

// answer has a replica and the witnesses answer a machine's open requests. It follows Link.describe and
// Roster.Answer.
func (m Leases) answer(s *LeaseState, h *machine) {
	read := s.version
	if m.Flaw == LeaseWithoutRead {
		read = h.head
	}
	if v := s.views[read]; !h.renewal.running {
		h.grantedAt = 0
	} else if h.grantedAt == 0 && !v.fenced && v.latest == h.session {
		h.grantedAt = read
	}
	if !h.poll.running {
		if m.Flaw != MixedVouches {
			h.vouched = 0
		}
		return
	}
	for w, seat := range s.witnesses {
		answers := seat.informed || m.Flaw == VouchAfterRestart && !s.off.has(w)
		if m.Panels[h.panel].has(w) && answers && seat.knows < h.session {
			h.vouched |= Of(w)
		}
	}
}

// witnessSteps covers a seat, whichever boot of whichever machine answers at its address.
func (m Leases) witnessSteps(s LeaseState, w int, visit func(Step, LeaseState)) {
	seat, fences := s.witnesses[w], s.now().fences()
	for knows := seat.knows + 1; knows <= fences; knows++ {
		next := s
		next.witnesses[w] = witness{knows, max(knows, seat.acked), seat.informed}
		visit(Step{"witness %[1]d acknowledges the fence of session %[2]d", w, int(knows)}, next)
	}
	if !seat.informed {
		next := s
		if next.witnesses[w] = (witness{fences, fences, true}); m.Flaw != SeatStaysOff {
			next.off &^= Of(w)
		}
		visit(Step{"witness %[1]d joins if it must, and gets a replica's lease", w, 0}, next)
	}
	if int(s.faults) == m.WitnessFaults {
		return
	}
	s.faults++
	if m.Flaw == CloneAcksForSeat {
		next := s
		next.witnesses[w].acked = fences
		visit(Step{"a clone of witness %[1]d acknowledges", w, 0}, next)
	}
	s.witnesses[w] = witness{acked: seat.acked}
	visit(Step{"witness %[1]d restarts or reboots", w, 0}, s)
	s.off |= Of(w)
	visit(Step{"witness %[1]d is switched and declared off", w, 0}, s)
}
