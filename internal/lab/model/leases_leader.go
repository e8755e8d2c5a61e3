package model

// tenure is where the leader that the search follows stands.
type tenure uint8

const (
	following tenure = iota
	campaigning
	leading
	deposed // and unaware of it
)

type leaderState struct {
	role tenure
	// behind counts the versions that it has yet to apply, until it is deposed.
	behind uint8
	// saw and sawOff are the version and the seats that were off when it was deposed.
	saw    uint8
	sawOff Mask

	// What it has noted since the request was armed.
	elected, granted, waived bool
	// early is the newest version whose barrier it counts from before then.
	early uint8
	// refusals are, by seat, the sessions whose fence was acknowledged with a time from before the request was armed.
	refusals [maxWitnesses]Mask
	// lastWords are, by seat, the retired panels for which it has reported no vouch since then.
	lastWords [maxWitnesses]Mask
	// offEarly are the seats that were declared off before then.
	offEarly Mask
	// By token: the newest version acknowledged, and the newest panel acknowledged before then.
	acked, knewPanel [maxTokens + 1]uint8

	// newcomers are the sessions that joined in its term, and that it has not granted. excused is, by session, the version that it has let each pass.
	newcomers Mask
	excused   [maxSessions + 1]uint8

	// What it has concluded.
	cleared uint8
	lost    Mask
}

func (s *LeaseState) applied() uint8 { return s.version - s.leader.behind }

// arm notes which barriers the leader counts from before the request. It takes none for older than its term.
func (m Leases) arm(s *LeaseState) {
	switch l := &s.leader; {
	case l.role < leading && m.Flaw != BarrierBeforeTerm:
	case l.role == deposed:
		l.early = l.saw
	case m.Flaw == BarrierFromCommit:
		l.early = s.version
	default:
		l.early = s.applied()
	}
}

// grantable is the range of versions that whoever leads may have applied. A later leader than the one that the search follows has all that this saw.
func (m Leases) grantable(s *LeaseState) (oldest, newest uint8) {
	switch l := s.leader; {
	case !m.Lags:
		return s.version, s.version
	case l.role == leading && m.Flaw == FirstGrantBehind && l.newcomers.has(int(s.now().latest)) && !s.now().fenced:
		return s.first(func(v view) bool { return v.latest == s.now().latest }), s.applied()
	case l.role == leading && m.Flaw != FenceSeenLate:
		return s.applied(), s.applied()
	case l.role == deposed && m.Flaw != GrantBeforeCatchUp:
		return l.saw, s.version
	}
	return 1, s.version
}

func (m Leases) electionSteps(s LeaseState, visit func(Step, LeaseState)) {
	l := &s.leader
	if l.behind > 0 {
		next := s
		next.leader.behind--
		visit(Step{"the leader applies version %[1]d", int(next.applied()), 0}, next)
	}
	switch {
	case l.role == following && m.Flaw == CampaignNoted:
		l.role, l.elected = campaigning, s.request.armed()
		visit(Step{"a replica campaigns", 0, 0}, s)
	case l.role < leading:
		if l.role == following && m.Flaw != ElectionNotNoted {
			l.elected = s.request.armed()
		}
		l.role = leading
		visit(Step{"the leader is elected", 0, 0}, s)
	case l.role == leading && m.Failover:
		l.role, l.saw, l.sawOff, l.behind = deposed, s.applied(), s.off, 0
		visit(Step{"the leader is deposed, and does not know", 0, 0}, s)
	}
}

// grantSteps has whoever leads note the request and pick a version, and later confirm with a quorum that it still leads.
func (m Leases) grantSteps(s LeaseState, visit func(Step, LeaseState)) {
	r, term := s.request, func(o tenure) tenure { return max(o, campaigning) }
	if r.used || !r.armed() && m.Flaw != OldGrantCounts {
		return
	}
	session := max(r.session, 1)
	live := func(version uint8) bool { return s.views[version].fences() < session }
	for version, newest := m.grantable(&s); version <= newest; version++ {
		if s.views[version].latest < session || !live(version) && m.Flaw != FencedIsGranted {
			continue
		}
		next, noted := s, s.leader.role == leading && r.armed() && m.Flaw != NoteAfterRead && live(version)
		next.request.reader, next.request.read, next.leader.granted = s.leader.role, version, s.leader.granted || noted
		m.noteGrant(&next, session)
		visit(Step{"whoever leads notes the request, and reads version %[1]d", int(version), 0}, next)
		if m.Lags {
			next.request.read, next.leader.waived = 1, s.leader.waived || noted && m.Flaw != WaiverNotNoted
			visit(Step{"whoever leads notes the request, and waives its version", 0, 0}, next)
		}
	}
	if r.read != 0 && (term(r.reader) == term(s.leader.role) || m.Flaw == ReadWithoutQuorum) {
		next := s
		next.request.reader, next.request.read, next.request.granted = 0, 0, r.read
		visit(Step{"the read is confirmed, and a grant leaves", 0, 0}, next)
	}
	switch head := s.machines[r.machine].head; {
	case m.Flaw == ReadWithoutQuorum && s.leader.role == leading && r.armed() && live(head):
		s.request.reader, s.request.read = following, head
		visit(Step{"an earlier leader notes the request, and reads version %[1]d", int(head), 0}, s)
	case m.Flaw == NoteAtAnother && s.leader.role == leading && live(s.version):
		s.request.granted = s.version
		visit(Step{"an earlier leader notes the request, and this one confirms the read", 0, 0}, s)
	case m.Flaw == GrantWithoutRead && live(head):
		s.request.granted = head
		visit(Step{"a replica grants at version %[1]d", int(head), 0}, s)
	}
}

func (m Leases) noteGrant(s *LeaseState, session uint8) {
	if s.leader.role == leading && m.Flaw != GrantedIsExcused {
		s.leader.newcomers &^= Of(int(session))
	}
}

// firstLeaseSteps gives a session its first lease by another request than the one that the search follows.
func (m Leases) firstLeaseSteps(s LeaseState, visit func(Step, LeaseState)) {
	for i, h := range s.machines {
		for version, newest := m.grantable(&s); s.unleased.has(int(h.session)) && version <= newest; version++ {
			if v := s.views[version]; v.latest != h.session || v.fenced {
				continue
			}
			next := s
			if version > h.head {
				m.update(&next, i, version)
			}
			m.noteGrant(&next, h.session)
			next.unleased &^= Of(int(h.session))
			visit(Step{"session %[1]d gets its first lease, at version %[2]d", int(h.session), int(version)}, next)
		}
	}
}

// conclude calls sessions lost, and barriers clear, as soon as the leader may.
func (m Leases) conclude(s *LeaseState) {
	l, r := &s.leader, s.request
	if l.role < leading {
		return
	}
	saw, off := s.applied(), s.off
	if l.role == deposed {
		saw, off = l.saw, l.sawOff
	}
	if m.Flaw == ExcuseOutlastsTerm && l.newcomers.has(int(s.now().latest)) {
		saw = s.applied()
	}
	// The barriers up to this one count from before the request was armed.
	early := saw
	if r.armed() {
		early = l.early
		if m.Flaw == ProposalAsCommit {
			early++
		}
	}
	cleared := saw
	for session := uint8(1); session <= s.views[saw].latest; session++ {
		reached := l.acked[s.tokens[session]]
		if m.Flaw == AnyTokenAcks {
			reached = max(l.acked[1], l.acked[2])
		}
		// A session has no lease without the version of its join.
		reached = max(reached, s.first(func(v view) bool { return v.latest == session }))
		if l.newcomers.has(int(session)) {
			l.excused[session] = saw
		}
		reached = max(reached, l.excused[session])

		fenced := session <= s.views[saw].fences() || m.Flaw == UnseenFence && session <= s.now().fences()
		unvouched := fenced && m.unvouched(s, session, s.views[saw].panel, off)
		ungranted := !l.elected && (!l.granted || session != r.session)
		if unvouched && (ungranted || m.Flaw == CommitLosesSession) {
			l.lost |= Of(int(session)) // max(G, W) + L'
		}
		if unvouched && (!l.waived || session != r.session) || fenced && m.Flaw == CommitCoversVouch {
			reached = max(reached, early) // max(C, W) + L'
		}
		if !l.lost.has(int(session)) {
			cleared = min(cleared, reached)
		}
	}
	l.cleared = max(l.cleared, cleared)
}

// unvouched reports whether W, for a fenced session, is from before the request was armed.
func (m Leases) unvouched(s *LeaseState, session, newest uint8, off Mask) bool {
	l, token := &s.leader, s.tokens[session]
	fence := s.first(func(v view) bool { return v.fences() >= session })
	// An older panel has vouched for nothing armed since the host acknowledged a newer.
	oldest := l.knewPanel[token]
	if m.Flaw == OldPanelForgotten {
		oldest = s.views[l.acked[token]].panel
	}
	if m.Flaw == OldPanelSkipped {
		oldest = newest
	}
	// The host cannot ask a panel named after the fence: the update that names it also reports the fence.
	for panel := min(oldest, newest); panel <= newest && s.namedAt(panel) < fence; panel++ {
		seats := m.Panels[panel]
		rest := seats &^ (off & l.offEarly)
		for w, refused := range l.refusals {
			if refused.has(int(session)) || l.lastWords[w].has(int(panel)) {
				rest &^= Of(w)
			}
		}
		if n := rest.size(); n >= majority(seats.size()) && (m.Flaw != OneSeatShort || n > majority(seats.size())) {
			return false
		}
	}
	return true
}
