package model

// Ahead models a host that acknowledges a version for only some of its two tenants. It may leave either behind, catch
// it up, shed it and load it again. Any acknowledgement may come late, or again, and the leader keeps one.
type Ahead struct {
	Versions uint8
	Flaw     AheadFlaw
}

// AheadFlaw is a deliberate fault in such an acknowledgement, or in its hearing.
type AheadFlaw string

// The deliberate faults.
const (
	AheadOfBehind AheadFlaw = "an acknowledgement does not except a tenant that is behind"
	AheadOfShed   AheadFlaw = "an acknowledgement does not except a tenant that is shed"
	AheadMerged   AheadFlaw = "the leader takes the later head of two acknowledgements, and the shorter list"
)

type aheadWord struct {
	head   uint8
	except [2]bool
}

// AheadState is a state of Ahead.
type AheadState struct {
	head uint8
	// has is each tenant's own head. enforced is the newest version of it that the filter has ever passed packets by.
	has, enforced [2]uint8
	shed          [2]bool
	// Two acknowledgements can be on their way.
	sent  [2]aheadWord
	heard aheadWord
}

// Start has both tenants current.
func (Ahead) Start() AheadState { return AheadState{} }

// Broken checks that a barrier is passed only by a version that the filter has put in force.
func (Ahead) Broken(s AheadState) string {
	for t, except := range s.heard.except {
		if !except && s.enforced[t] < s.heard.head {
			return "a change is confirmed that the host has never enforced"
		}
	}
	return ""
}

// Next gives the host and the leader their turns.
func (m Ahead) Next(s AheadState, visit func(Step, AheadState)) {
	when := func(possible bool, step string, change func(*AheadState)) { try(s, visit, possible, step, change) }
	catchUp := func(s *AheadState, t int) {
		if s.has[t] = s.head; !s.shed[t] {
			s.enforced[t] = s.head
		}
	}
	word := aheadWord{head: s.head}
	for t := range s.has {
		behind := s.has[t] < s.head
		when(s.head < m.Versions && !behind, "an update leaves the other tenant behind", func(s *AheadState) { s.head++; catchUp(s, t) })
		when(behind, "a tenant catches up", func(s *AheadState) { catchUp(s, t) })
		when(behind, "the host sheds a tenant", func(s *AheadState) { s.shed[t] = true; catchUp(s, t) })
		when(s.shed[t], "the host loads it again", func(s *AheadState) { s.shed[t] = false; catchUp(s, t) })
		word.except[t] = behind && m.Flaw != AheadOfBehind || s.shed[t] && m.Flaw != AheadOfShed
	}
	for i, sent := range s.sent {
		when(true, "the host acknowledges", func(s *AheadState) { s.sent[i] = word })
		when(sent.head >= s.heard.head && sent.head > 0, "the leader hears that", func(s *AheadState) {
			if m.Flaw == AheadMerged {
				sent.except = [2]bool{sent.except[0] && s.heard.except[0], sent.except[1] && s.heard.except[1]}
			}
			s.heard = sent
		})
	}
}
