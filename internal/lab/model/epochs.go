package model

// Epochs models a restore from backup. The old controllers are off, but two hosts and a clone of the first still hold
// the old epoch's policy, and either host may vouch for any of them. The old epoch's datagrams can arrive at any time,
// with versions higher than any of the new one. The end of a wait ends every lease that was armed before it began.
type Epochs struct {
	Changes int
	Flaw    EpochFlaw
}

// EpochFlaw is a deliberate fault in a restore.
type EpochFlaw string

// The deliberate faults.
const (
	ResumeWithoutWait  EpochFlaw = "changes are confirmed as soon as every host has joined"
	WaitFromFirstJoin  EpochFlaw = "the wait begins before every host has joined"
	OldUpdateApplies   EpochFlaw = "a host takes an update of the epoch that it left"
	OldAckCounts       EpochFlaw = "an acknowledgement of the old epoch counts"
	VouchesForOldEpoch EpochFlaw = "a witness vouches for a session of another epoch"
)

type epochMachine struct {
	head          uint8 // in the new epoch, or 0 while it is in the old
	joined, acked uint8
	off           bool
	// leased says that it has a lease, and outlives that this was armed since the wait began.
	leased, outlives bool
}

// EpochState is a state of Epochs.
type EpochState struct {
	machines           [3]epochMachine // the last is the clone, which nobody waits for
	version, confirmed uint8
	changes            uint8
	waiting, resumed   bool
}

// Start is just after the restore.
func (Epochs) Start() EpochState {
	return EpochState{version: 1, machines: [3]epochMachine{{leased: true}, {leased: true}, {leased: true}}}
}

// Broken checks that whoever passes packets holds all that the new epoch has confirmed.
func (Epochs) Broken(s EpochState) string {
	for _, h := range s.machines {
		if h.leased && h.head < s.confirmed {
			return "a host holds a lease but lacks a confirmed revocation"
		}
	}
	return ""
}

// Next gives the leader and each machine its turn.
func (m Epochs) Next(s EpochState, visit func(Step, EpochState)) {
	when := func(possible bool, step string, change func(*EpochState)) { try(s, visit, possible, step, change) }
	back, vouching, reached := 0, false, s.version
	for i, h := range s.machines[:2] {
		m.hostSteps(s, i, visit)
		if h.joined != 0 || h.off {
			back++
		}
		if !h.off {
			vouching = vouching || h.head == 0 || m.Flaw == VouchesForOldEpoch
			reached = min(reached, max(h.joined, h.acked))
		}
	}
	for i, h := range s.machines {
		if h.head == 0 && !h.off && vouching {
			next := s
			next.machines[i].leased, next.machines[i].outlives = true, s.waiting
			visit(Step{"machine %[1]d is vouched for in the old epoch", i, 0}, next)
		}
	}
	when(int(s.changes) < m.Changes, "a change is committed", func(s *EpochState) { s.changes, s.version = s.changes+1, s.version+1 })
	when(back == 2 || back == 1 && m.Flaw == WaitFromFirstJoin, "the wait begins", func(s *EpochState) { s.waiting = true })
	when(s.waiting && back == 2, "the wait ends", func(s *EpochState) {
		s.resumed = true
		for i := range s.machines {
			h := &s.machines[i]
			h.leased = h.leased && (h.outlives || m.Flaw == ResumeWithoutWait)
		}
	})
	when(s.resumed, "what both hosts have reached is confirmed", func(s *EpochState) { s.confirmed = max(s.confirmed, reached) })
}

func (m Epochs) hostSteps(s EpochState, i int, visit func(Step, EpochState)) {
	h := s.machines[i]
	if h.off {
		return
	}
	when := func(possible bool, step string, change func(*EpochState, *epochMachine)) {
		try(s, visit, possible, []string{"host 0 ", "host 1 "}[i]+step, func(s *EpochState) { change(s, &s.machines[i]) })
	}
	when(true, "applies the newest version", func(s *EpochState, h *epochMachine) { h.head, h.acked = s.version, max(h.acked, s.version) })
	when(h.head != 0 && h.joined == 0, "joins", func(s *EpochState, h *epochMachine) { s.version++; h.joined = s.version })
	when(h.joined != 0 && h.head >= max(h.joined, s.version), "is granted a lease", func(s *EpochState, h *epochMachine) { h.leased, h.outlives = true, s.waiting })
	when(true, "is switched and declared off", func(_ *EpochState, h *epochMachine) { *h = epochMachine{off: true} })
	when(m.Flaw == OldUpdateApplies, "applies a replayed update", func(_ *EpochState, h *epochMachine) { h.head = 0 })
	when(m.Flaw == OldAckCounts, "seems to acknowledge, by a replay", func(s *EpochState, h *epochMachine) { h.acked = s.version })
}
