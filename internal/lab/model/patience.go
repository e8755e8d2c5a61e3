package model

// Faults that Patience must catch.
const (
	PatienceForAll    TimingFlaw = "no host is fenced while many are late"
	RequestShowsLife  TimingFlaw = "a host that asks shows life, though it hears nothing"
	OneVouchShowsLife TimingFlaw = "a minority's vouches show life"
	WitnessesNotAsked TimingFlaw = "only a grant shows life"
	GrantShowsNoLife  TimingFlaw = "only a vouch shows life"
	LifeFromLastGrant TimingFlaw = "life is dated by the last grant, and not by the first request that had none"
	OldWordCounts     TimingFlaw = "the witnesses' word counts however old it is"
)

// wordTicks is how long the leader goes by what the witnesses last said.
const wordTicks = 2

// Patience models one of many hosts that all hold a barrier, for less time than it takes the leader's patience to end.
// The leader cannot see whether they or the controllers are at fault. It hears no acknowledgement, and each request
// of a sound host is answered by either a replica or the witnesses. The witnesses' word may be lost for any time.
//
// A sound host, whose agent restarts for up to 2 s at a time, must not be fenced. At any instant the host may instead
// die, which is the same as to go unheard, or go deaf. It must then hold the barrier no longer than a lone host would.
type Patience struct{ Flaw TimingFlaw }

type condition uint8

const (
	sound condition = iota
	dead
	deaf
)

// PatienceState is a state of Patience. Its ages stop at a lease.
type PatienceState struct {
	host                    condition
	down                    uint8 // ticks until the host's agent is back
	restarted               bool  // since its last answer
	sinceAnswer, sinceGrant uint8 // as the host has had them
	sinceVouch              uint8 // by a majority
	// unanswered is one more than the age of its oldest request since the last answer, or 0 if it has made none.
	unanswered uint8

	// The leader knows these: until when the host had its requests answered, and the witnesses' word.
	sinceServed, sinceWord uint8
	listed                 bool

	fenced, acked bool
	// held counts from the host's fault, or from when the witnesses were last out of the leader's reach.
	held uint8
}

// Start has the host just granted, and the witnesses just heard.
func (Patience) Start() PatienceState { return PatienceState{sinceVouch: leaseTicks} }

// Broken checks both halves.
func (Patience) Broken(s PatienceState) string {
	switch {
	case s.host == sound && s.fenced:
		return "a sound host is fenced for the controllers' fault"
	case s.held > boundTicks:
		return "a host that shows no life holds a barrier for over 5.5 s"
	}
	return ""
}

// Next has no steps once the barrier is clear.
func (m Patience) Next(s PatienceState, visit func(Step, PatienceState)) {
	if s.acked && s.held >= leaseTicks {
		return
	}
	when := func(possible bool, step string, change func(*PatienceState)) { try(s, visit, possible, step, change) }
	when(s.host == sound, "the host dies", func(s *PatienceState) { s.host = dead })
	when(s.host == sound && s.down == 0, "the host goes deaf", func(s *PatienceState) { s.host = deaf })
	when(s.host == sound && !s.restarted, "the agent stops", func(s *PatienceState) { s.restarted, s.down, s.unanswered = true, restartTicks, 0 })
	when(s.down > 0, "the agent is back early", func(s *PatienceState) { s.down = 0 })

	due := s.down == 0 && s.sinceAnswer >= renewTicks
	asks := due && s.host == sound
	when(asks, "a replica grants the host's request", func(s *PatienceState) {
		m.note(s)
		s.sinceAnswer, s.sinceGrant, s.restarted, s.unanswered = 0, 0, false, 0
	})
	when(asks, "no replica hears the host's request, and the witnesses vouch", func(s *PatienceState) {
		s.sinceAnswer, s.sinceVouch, s.restarted, s.unanswered = 0, 0, false, 0
	})
	when(s.host == deaf, "a replica grants a request, and the host does not hear", m.note)
	when(true, "the witnesses say whom they vouch for", func(s *PatienceState) {
		// Those that are cut off with a host go on vouching for it.
		s.sinceWord, s.listed = 0, s.sinceVouch < fenceTicks || m.Flaw == OneVouchShowsLife
	})

	fenceDue := !s.fenced && !m.showsLife(s)
	when(fenceDue, "the host is fenced", func(s *PatienceState) { s.fenced = true })
	when(!asks && !fenceDue && (s.host != deaf || !due || s.unanswered > 0), "half a second passes", func(s *PatienceState) {
		s.acked = s.fenced
		s.held++
		if s.host == sound || s.sinceWord >= wordTicks {
			s.held = 0
		}
		for _, age := range []*uint8{&s.sinceAnswer, &s.sinceGrant, &s.sinceVouch, &s.sinceServed, &s.sinceWord} {
			*age = min(*age+1, leaseTicks)
		}
		if s.unanswered > 0 {
			s.unanswered = min(s.unanswered+1, leaseTicks)
		}
		s.down = max(s.down, 1) - 1
	})
}

// note has the leader take a request, which says for how long the host has asked in vain.
func (m Patience) note(s *PatienceState) {
	s.unanswered = max(s.unanswered, 1)
	switch m.Flaw {
	case RequestShowsLife:
		s.sinceServed = 0
	case LifeFromLastGrant:
		s.sinceServed = min(s.sinceServed, s.sinceGrant)
	default:
		s.sinceServed = min(s.sinceServed, s.unanswered-1)
	}
}

func (m Patience) showsLife(s PatienceState) bool {
	granted := s.sinceServed < fenceTicks && m.Flaw != GrantShowsNoLife
	unknown := s.sinceWord >= wordTicks && m.Flaw != OldWordCounts
	vouched := (s.listed || unknown) && m.Flaw != WitnessesNotAsked
	return granted || vouched || m.Flaw == PatienceForAll
}
