package model

const (
	maxVoters  = 5
	maxEntries = 4 // and as many terms
)

// Voters models Raft under the restarted-voter rule, with a fixed set of voters.
//
// A request and its answer are one step, but the asker keeps the answer for any length of time, which
// covers late answers and paused leaders. A restart and the silence after it are one step too, which ends what
// the silence outlasts: the restarted voter's votes, and all that unsure voters have said. Every entry logged
// after a restart may serve as that voter's marker.
type Voters struct {
	Voters, Terms, Entries int
	// Restarts counts all of them, with or without damage. Fewer than a majority of disks are ever damaged and not
	// yet repaired.
	Restarts int
	// Copies lets a damaged disk be any older copy of itself. Otherwise it is empty.
	Copies bool
	// Late lets one append arrive at any later time, whatever has become of its sender.
	Late bool
	// Deposed narrows the search to one situation, so that it can go deep with five voters: voter 0 leads term 1
	// unaware that voter 1 has won term 2, and logs one entry; it never restarts, nobody campaigns, and appends
	// are whole and answered.
	Deposed bool
	Flaw    VoterFlaw
}

// VoterFlaw is a deliberate fault in the rule.
type VoterFlaw string

// The deliberate faults.
const (
	PlainRaft         VoterFlaw = "an unsure voter counts like any other"
	OnlyVotesGated    VoterFlaw = "an unsure voter's acknowledgements count"
	OnlyAcksGated     VoterFlaw = "an unsure voter's votes count"
	OldMarker         VoterFlaw = "a marker from before the restart makes a voter sure"
	UncommittedMarker VoterFlaw = "holding the marker makes a voter sure"
	RepeatedVote      VoterFlaw = "a voter repeats its vote for the same candidate"
	AnswersNeverLapse VoterFlaw = "answers outlast the silence"
)

// log holds each entry's term, then zeros. While no term is won twice, term and index name an entry.
type log [maxEntries]uint8

func (l log) length() (n int) {
	for n < len(l) && l[n] != 0 {
		n++
	}
	return n
}

func (l log) lastTerm() uint8 { return l[max(0, l.length()-1)] }

func (l log) prefix(n int) (p log) {
	copy(p[:], l[:n])
	return p
}

func (l log) holds(p log) bool { return l.prefix(p.length()) == p }

func (l log) atLeast(other log) bool {
	return l.lastTerm() > other.lastTerm() || l.lastTerm() == other.lastTerm() && l.length() >= other.length()
}

// bit names entry i.
func (l log) bit(i int) uint16 { return 1 << (int(l[i]-1)*maxEntries + i) }

type disk struct {
	term uint8
	vote Mask
	log  log
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type voter struct {
	disk
	markers  uint16 // while unsure: the entries logged since it started
	sure     bool
	sureTerm uint8
	office
}

// office is what a candidate or leader has gathered.
type office struct {
	role      role
	votes     Mask
	sureVoice Mask // whose votes or acknowledgements were given while sure
	acked     [maxVoters]uint8
}

// VoterState is a state of Voters.
type VoterState struct {
	voters    [maxVoters]voter
	committed log
	won       Mask // terms
	damaged   Mask
	copied    Mask // whose disk copy is
	copy      disk
	late      log
	lateTerm  uint8
	restarts  uint8
	broken    uint8 // index in voterPromises
}

const (
	termWonTwice = iota + 1
	leaderLacksCommit
	commitReplaced
)

var voterPromises = [...]string{
	termWonTwice:      "a term was won twice",
	leaderLacksCommit: "a new leader lacks a committed entry",
	commitReplaced:    "two different entries were committed at one index",
}

// Start has every voter sure.
func (m Voters) Start() (s VoterState) {
	for i := range m.Voters {
		s.voters[i] = voter{disk: disk{term: 1}, sure: true}
	}
	for i := range majority(m.Voters) {
		s.voters[i].vote = Of(0)
	}
	s.voters[0].role, s.won = leader, Of(1)
	if m.Deposed {
		for i := 1; i <= majority(m.Voters); i++ {
			s.voters[i].disk = disk{term: 2, vote: Of(1)}
		}
		s.voters[1].role, s.won = leader, Of(1, 2)
	}
	return s
}

// Broken checks Raft's promises, and that no deposed leader could confirm a read.
func (m Voters) Broken(s VoterState) string {
	for _, l := range s.voters[:m.Voters] {
		if l.role != leader || l.term >= s.committed.lastTerm() {
			continue
		}
		var loyal, sure Mask
		for i, v := range s.voters[:m.Voters] {
			if v.term <= l.term {
				loyal |= Of(i)
			}
			if v.sure {
				sure |= Of(i)
			}
		}
		if m.quorum(loyal, sure, OnlyVotesGated) {
			return "a deposed leader can confirm a read"
		}
	}
	return voterPromises[s.broken]
}

func (m Voters) quorum(agree, sure Mask, ungated VoterFlaw) bool {
	if m.Flaw == PlainRaft || m.Flaw == ungated {
		sure = agree
	}
	return (agree&sure).size() >= majority(m.Voters) || agree.size() == m.Voters
}

// Next gives every voter its turn.
func (m Voters) Next(s VoterState, visit func(Step, VoterState)) {
	m.steps(s, func(step Step, next VoterState) {
		for i := range m.Voters {
			if next.voters[i].role == leader {
				m.commit(&next, i)
			}
		}
		visit(step, next)
	})
}

func (m Voters) steps(s VoterState, visit func(Step, VoterState)) {
	for i, v := range s.voters[:m.Voters] {
		switch v.role {
		case candidate:
			m.canvass(s, i, visit)
		case leader:
			m.lead(s, i, visit)
		default:
		}
		if int(v.term) < m.Terms && !m.Deposed {
			next := s
			c := &next.voters[i]
			c.term, c.vote, c.office = v.term+1, Of(i), office{role: candidate, votes: Of(i)}
			c.hear(i, v.sure)
			visit(Step{"%[1]d campaigns in term %[2]d", i, int(c.term)}, next)
		}
		if !v.sure && m.holdsMarker(&s, v) {
			next := s
			next.voters[i].sure, next.voters[i].sureTerm, next.voters[i].markers = true, v.term, 0
			next.damaged &^= Of(i)
			visit(Step{"%[1]d becomes sure", i, 0}, next)
		}
		if s.lateTerm != 0 && s.lateTerm >= v.term && (v.role != leader || v.term != s.lateTerm) {
			next := s
			next.voters[i].take(s.lateTerm, s.late)
			visit(Step{"%[1]d takes the late append", i, 0}, next)
		}
		if int(s.restarts) < m.Restarts && (!m.Deposed || i != 0) {
			m.fail(s, i, visit)
		}
	}
}

func (o *office) hear(from int, sure bool) {
	o.sureVoice &^= Of(from)
	if sure {
		o.sureVoice |= Of(from)
	}
}

func (v *voter) follow(term uint8) {
	if term > v.term {
		v.term, v.vote = term, 0
	}
	v.office = office{}
}

func (v *voter) take(term uint8, entries log) {
	v.follow(term)
	if !v.log.holds(entries) {
		v.log = entries
	}
}

func (m Voters) holdsMarker(s *VoterState, v voter) bool {
	for i := range v.log.length() {
		fresh := v.markers&v.log.bit(i) != 0 || m.Flaw == OldMarker
		if fresh && (s.committed.holds(v.log.prefix(i+1)) || m.Flaw == UncommittedMarker) {
			return true
		}
	}
	return false
}

func (m Voters) canvass(s VoterState, i int, visit func(Step, VoterState)) {
	c := s.voters[i]
	for j, v := range s.voters[:m.Voters] {
		if j == i || v.term > c.term {
			continue
		}
		next := s
		to := &next.voters[j]
		if v.term < c.term {
			to.follow(c.term)
			visit(Step{"%[1]d learns the term of %[2]d", j, i}, next)
		}
		free := to.vote == 0 || to.vote == Of(i) && m.Flaw == RepeatedVote
		if free && c.term > v.sureTerm && c.log.atLeast(v.log) {
			to.vote = Of(i)
			next.voters[i].votes |= Of(j)
			next.voters[i].hear(j, v.sure)
			visit(Step{"%[1]d votes for %[2]d", j, i}, next)
		}
	}
	if m.quorum(c.votes, c.sureVoice, OnlyAcksGated) {
		if s.won.has(int(c.term)) {
			s.broken = termWonTwice
		} else if c.term > s.committed.lastTerm() && !c.log.holds(s.committed) {
			s.broken = leaderLacksCommit
		}
		s.won |= Of(int(c.term))
		s.voters[i].office = office{role: leader}
		visit(Step{"%[1]d wins term %[2]d", i, int(c.term)}, s)
	}
}

func (m Voters) lead(s VoterState, i int, visit func(Step, VoterState)) {
	l, length := s.voters[i], s.voters[i].log.length()
	if length < m.Entries && (!m.Deposed || i != 0 || length == 0) {
		next := s
		next.voters[i].log[length] = l.term
		for j := range m.Voters {
			if !s.voters[j].sure {
				next.voters[j].markers |= next.voters[i].log.bit(length)
			}
		}
		visit(Step{"%[1]d logs entry %[2]d", i, length + 1}, next)
	}
	if m.Late && s.lateTerm == 0 && length > 0 {
		next := s
		next.late, next.lateTerm = l.log, l.term
		visit(Step{"an append of %[1]d is held up", i, 0}, next)
	}
	for j, v := range s.voters[:m.Voters] {
		for n := 0; n <= length && j != i && v.term <= l.term; n++ {
			next := s
			next.voters[j].take(l.term, l.log.prefix(n))
			if !m.Deposed {
				visit(Step{"%[1]d takes entries from %[2]d, and its answer is lost", j, i}, next)
			} else if n < length {
				continue
			}
			if n > 0 && l.log[n-1] == l.term { // only an entry of the leader's own term commits by count
				next.voters[i].acked[j] = uint8(n)
				next.voters[i].hear(j, v.sure)
				visit(Step{"%[1]d acknowledges entries to %[2]d", j, i}, next)
			}
		}
	}
}

// commit has leader i commit all that it may, since waiting could only hide a fault, and forget spent answers.
func (m Voters) commit(s *VoterState, i int) {
	l := &s.voters[i]
	l.hear(i, l.sure)
	for n := 1; n <= l.log.length(); n++ {
		holders := Of(i)
		for j, acked := range l.acked {
			if int(acked) >= n {
				holders |= Of(j)
			}
		}
		if l.log[n-1] != l.term || !m.quorum(holders, l.sureVoice, OnlyVotesGated) {
			continue
		}
		if entries := l.log.prefix(n); entries.holds(s.committed) {
			s.committed = entries
		} else if !s.committed.holds(entries) {
			s.broken = commitReplaced
		}
	}
	for j, acked := range l.acked {
		if s.committed.holds(l.log.prefix(int(acked))) {
			l.acked[j] = 0
			l.hear(j, false)
		}
	}
}

func (m Voters) fail(s VoterState, i int, visit func(Step, VoterState)) {
	if m.Copies && s.copied == 0 {
		next := s
		next.copied, next.copy = Of(i), s.voters[i].disk
		visit(Step{"the disk of %[1]d is copied", i, 0}, next)
	}
	s.restarts++
	s.voters[i] = voter{disk: s.voters[i].disk}
	for j := range m.Voters {
		o := &s.voters[j].office
		for k := range m.Voters {
			if !o.sureVoice.has(k) && m.Flaw != AnswersNeverLapse {
				o.votes, o.acked[k] = o.votes&^Of(k), 0
			}
		}
		if o.role == candidate && m.Flaw != AnswersNeverLapse {
			o.votes, o.sureVoice = o.votes&^Of(i), o.sureVoice&^Of(i)
		}
	}
	copied, old := s.copied, s.copy
	if int(s.restarts) == m.Restarts {
		s.copied, s.copy = 0, disk{} // of no more use
	}
	visit(Step{"%[1]d restarts", i, 0}, s)
	s.damaged |= Of(i)
	if s.damaged.size() >= majority(m.Voters) {
		return
	}
	s.voters[i].disk = disk{}
	visit(Step{"%[1]d restarts with an empty disk", i, 0}, s)
	if copied == Of(i) {
		s.voters[i].disk = old
		visit(Step{"%[1]d restarts with the old copy", i, 0}, s)
	}
}
