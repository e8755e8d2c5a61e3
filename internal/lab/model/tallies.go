package model

// Tallies models how one replica sums acknowledgements for another. A tally names a host, and not its filter, so the
// replica that hears it must work out which session it speaks for. One host joins, reboots, is fenced and loses leases
// in any order. The two replicas apply that log at their own pace, and any tally may come late, or again.
type Tallies struct {
	Joins int // at most tallyJoins
	Flaw  TallyFlaw
}

// TallyFlaw is a deliberate fault in a tally.
type TallyFlaw string

// The deliberate faults.
const (
	TallyHeardEarly      TallyFlaw = "a replica hears a tally before it has applied the joins that it speaks of"
	TallyForLatest       TallyFlaw = "a tally counts for a session that began after it"
	TallyOfFencedSession TallyFlaw = "a fenced session is tallied"
	TallyBesideOlder     TallyFlaw = "a session is tallied while an older one may have a lease"
)

const tallyJoins = 3

// tallySession has the versions at which a session began, was fenced and was lost, or zeros. Each has a filter of its own.
type tallySession struct{ joined, fenced, lost uint8 }

func (s tallySession) existsAt(v uint8) bool {
	return s.joined != 0 && s.joined <= v && (s.lost == 0 || s.lost > v)
}

func (s tallySession) liveAt(v uint8) bool { return s.existsAt(v) && (s.fenced == 0 || s.fenced > v) }

// TallyState is a state of Tallies.
type TallyState struct {
	sessions [tallyJoins]tallySession
	// These are the versions of the log, of the replica that sums and of the one that hears.
	version, sender, hearer uint8
	// joined is that of the tally on its way, or zero. acked is the session whose acknowledgement it holds.
	joined, acked uint8
	misheard      bool
}

// Start is before the host's first join.
func (Tallies) Start() TallyState { return TallyState{} }

// Broken checks that no session is credited with another filter's head.
func (Tallies) Broken(s TallyState) string {
	if s.misheard {
		return "a tally counts for a filter that did not acknowledge"
	}
	return ""
}

// Next gives the log and each replica its turn.
func (m Tallies) Next(s TallyState, visit func(Step, TallyState)) {
	when := func(possible bool, step string, change func(*TallyState)) { try(s, visit, possible, step, change) }
	when(s.sender < s.version, "the sender applies a command", func(s *TallyState) { s.sender++ })
	when(s.hearer < s.version, "the hearer applies a command", func(s *TallyState) { s.hearer++ })
	known, credited := 0, -1
	for i, session := range s.sessions[:m.Joins] {
		if session.existsAt(s.sender) {
			known++
		}
		if session.existsAt(s.hearer) && (session.joined <= s.joined || m.Flaw == TallyForLatest) {
			credited = i
		}
	}
	for i, session := range s.sessions[:m.Joins] {
		when(session.joined == 0 && (i == 0 || s.sessions[i-1].joined != 0), "a new filter joins", func(s *TallyState) {
			s.version++
			s.sessions[i].joined = s.version
			if i > 0 && s.sessions[i-1].fenced == 0 {
				s.sessions[i-1].fenced = s.version
			}
		})
		when(session.liveAt(s.version), "a session is fenced", func(s *TallyState) { s.version++; s.sessions[i].fenced = s.version })
		when(session.fenced != 0 && session.lost == 0, "a lease is lost", func(s *TallyState) { s.version++; s.sessions[i].lost = s.version })

		live := session.liveAt(s.sender) || session.existsAt(s.sender) && m.Flaw == TallyOfFencedSession
		if !live || known > 1 && m.Flaw != TallyBesideOlder {
			continue
		}
		// The tally's other hosts may have joined at any version that the sender has applied.
		for joined := session.joined; joined <= s.sender; joined++ {
			when(true, "the sender tallies an acknowledgement", func(s *TallyState) { s.joined, s.acked = joined, uint8(i) })
		}
	}
	ready := s.hearer >= s.joined || m.Flaw == TallyHeardEarly
	when(s.joined != 0 && ready && credited >= 0, "the tally is heard", func(s *TallyState) { s.misheard = credited != int(s.acked) })
}
