package model

// witness is a seat, whichever boot of whichever machine answers at its address.
type witness struct {
	// knows counts fences. It may lag without bound, as it does while updates leave them out, and the witness vouches meanwhile.
	knows     uint8
	restarted bool // and not yet renewed by a replica
	// What it has stored since the request was armed: a vouch for it, and a start without its times.
	vouched, lostTimes bool
	// kept is one more than the fences in the roster that its filter names, or 0 if that names none.
	kept uint8
	// resigned says that it was told of its revocation or gave its lease back, and that no machine has joined from its address since.
	resigned bool
}

// vouchSteps lets a witness vouch at any time, as if its relay had gone unanswered.
func (m Leases) vouchSteps(s LeaseState, w int, visit func(Step, LeaseState)) {
	r, seat := s.request, s.witnesses[w]
	if seat.restarted && (m.Flaw != VouchAfterRestart || s.off.has(w)) {
		return
	}
	if m.Flaw == NewSessionErases && s.now().latest > r.session {
		next := s
		next.witnesses[w].vouched = false
		visit(Step{"witness %[1]d vouches for a newer session", w, 0}, next)
	}
	live := seat.knows < max(r.session, 1) || m.Flaw == VouchAfterFence
	if r.used || !r.armed() && m.Flaw != OldVouchCounts || !live && !r.relayed.has(w) {
		return
	}
	if m.Flaw == VouchAfterRelay && !r.relayed.has(w) {
		s.request.relayed |= Of(w)
		visit(Step{"witness %[1]d relays the request", w, 0}, s)
		return
	}
	s.request.vouched |= Of(w)
	if m.Flaw == VouchBeforeStore && int(s.faults) < m.WitnessFaults {
		next := s
		next.faults++
		next.witnesses[w].restarted = true
		visit(Step{"witness %[1]d vouches and restarts", w, 0}, next)
	}
	s.witnesses[w].vouched = r.armed() && m.Flaw != VouchNotReported
	visit(Step{"witness %[1]d vouches", w, 0}, s)
}

// acknowledge has a witness hear of some fences, and report its times.
func (m Leases) acknowledge(s *LeaseState, w int, fences uint8) {
	seat := &s.witnesses[w]
	if seat.knows != fences && m.Flaw != OldRosterStands {
		seat.kept = 0
	}
	seat.knows = fences
	for session := uint8(1); session <= fences && !seat.lostTimes; session++ {
		if !seat.vouched || session != s.request.session || m.Flaw == RejoinedUnlisted && session < s.now().latest {
			s.leader.refusals[w] |= Of(int(session))
		}
	}
}

func (m Leases) witnessSteps(s LeaseState, w int, visit func(Step, LeaseState)) {
	seat, fences, armed := s.witnesses[w], s.now().fences(), s.request.armed()
	for knows := seat.knows + 1; knows <= fences && !s.off.has(w); knows++ {
		next := s
		m.acknowledge(&next, w, knows)
		if m.Flaw == SkippedFenceAcked {
			next.witnesses[w].knows = seat.knows
		}
		visit(Step{"witness %[1]d acknowledges the fence of session %[2]d", w, int(knows)}, next)
	}
	if seat.restarted {
		next := s
		if s.off.has(w) && m.Flaw != SeatStaysOff {
			next.off &^= Of(w)
		}
		next.witnesses[w].restarted, next.witnesses[w].resigned = false, seat.resigned && m.Flaw == ResignationStands
		if m.Flaw != RejoinsWithSkips || !s.off.has(w) {
			m.acknowledge(&next, w, fences)
		}
		if m.Flaw == FencesLostAtStart {
			next.witnesses[w].knows = 0
		}
		visit(Step{"witness %[1]d joins if it must, and a replica renews it", w, 0}, next)
	}
	for panel := range s.now().panel {
		vouched := seat.lostTimes || seat.vouched && m.Flaw != LastWordOmitsLive
		if m.Panels[panel].has(w) && !vouched && (s.retired(panel) || m.Flaw == LastWordTooSoon) {
			next := s
			next.leader.lastWords[w] |= Of(int(panel))
			visit(Step{"witness %[1]d gives its last word for panel %[2]d", w, int(panel)}, next)
		}
	}
	if seat.resigned {
		next := s
		m.turnOff(&next, w)
		visit(Step{"the resignation of witness %[1]d is logged", w, 0}, next)
	}
	if int(s.faults) == m.WitnessFaults {
		return
	}
	if !seat.restarted || m.Flaw == RosterKeptTooSoon {
		next := s
		next.witnesses[w].kept = seat.knows + 1
		visit(Step{"witness %[1]d keeps its roster", w, 0}, next)
	}
	s.faults++
	if seat.kept != 0 {
		next := s
		next.witnesses[w].knows, next.witnesses[w].restarted = seat.kept-1, false
		visit(Step{"witness %[1]d restarts with its times and its roster", w, 0}, next)
	}
	// Its name may be another machine's by now. That one has an address, and so a seat, of its own, or else this one is gone.
	told := s
	told.witnesses[w].kept, told.witnesses[w].resigned = 0, true
	told.witnesses[w].restarted = seat.restarted || m.Flaw != ResignedVouches
	visit(Step{"witness %[1]d is told that it is revoked, or gives its lease back", w, 0}, told)
	if m.Flaw == CloneAcksForSeat {
		next := s
		next.leader.refusals[w] = Mask(2<<fences - 2)
		visit(Step{"a clone of witness %[1]d acknowledges", w, 0}, next)
	}
	s.witnesses[w] = witness{restarted: true, resigned: seat.resigned, vouched: seat.vouched, lostTimes: seat.lostTimes && m.Flaw != LossNotStored}
	visit(Step{"witness %[1]d restarts with its times", w, 0}, s)
	s.witnesses[w] = witness{restarted: true, resigned: seat.resigned, lostTimes: armed && m.Flaw != LostTimesAreNever}
	visit(Step{"witness %[1]d restarts without its times", w, 0}, s)

	m.turnOff(&s, w)
	if m.Flaw == RosterOutlastsOff {
		s.witnesses[w].kept = seat.kept
	}
	visit(Step{"witness %[1]d is switched and declared off", w, 0}, s)
}

// retired reports whether every session that is not lost has acknowledged a later panel.
func (s *LeaseState) retired(panel uint8) bool {
	for session := uint8(1); session <= s.now().latest; session++ {
		if !s.leader.lost.has(int(session)) && s.views[s.leader.acked[s.tokens[session]]].panel <= panel {
			return false
		}
	}
	return true
}

func (m Leases) turnOff(s *LeaseState, w int) {
	s.off |= Of(w)
	s.witnesses[w].resigned = false
	if s.leader.role != deposed { // else it never sees this
		s.leader.offEarly &^= Of(w)
		if !s.request.armed() || m.Flaw == OffNeverVouched {
			s.leader.offEarly |= Of(w)
		}
	}
}
