package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A machine's results count only once most voters, a leader among them, have repeated them. Until then the machine shows them to nobody.
// Each voter tells the others its hash as soon as it has applied a batch, so that takes one crossing of the network and no write.
//
// The leader then logs the hash. So no false one is ever logged, and every replay is held to the results that counted.
// A lone voter has nobody to repeat its results, and they count once they are logged.

// Check is a hash of all that a machine has done, up to a point that only the machine understands. At grows with each command.
type Check struct {
	_       struct{} `cbor:",toarray"`
	At, Sum uint64
}

// Checker is the part of a machine that holds its results back until they count.
type Checker interface {
	// Checks follows each Apply and each Restore. It returns a check for each command, or the snapshot's own, which stay valid until the
	// next of those calls. An error says how the machine is known to differ.
	Checks() ([]Check, error)
	// Release lets the machine show what it has done up to a point. It may run beside Apply, but not beside Restore.
	Release(at uint64)
}

// Claim is what a replica tells the others of its results.
type Claim struct {
	_     struct{} `cbor:",toarray"`
	Check Check
	// Loaded is the At of the snapshot from which its machine began, or zero.
	Loaded uint64
	// Leading says that it leads, and has compared its results with the checks of all earlier terms.
	Leading bool
}

// Settled is how far a replica's results count. None of it ever falls.
type Settled struct {
	// Agreed is the At up to which they count, and Logged that up to which the log holds their check.
	Agreed, Logged uint64
	// Index is the last entry whose results all count. No snapshot may be kept of a later one.
	Index uint64
	// Reads up to this one are complete, once the machine has shown what is Agreed.
	Reads Ticket
}

const (
	// maxUnsettled batches may wait for the other voters before the leader stops logging commands. Each keeps a copy of the state.
	maxUnsettled = 1024
	// maxClaimsAhead are kept of each voter. A replica that is further behind follows the log's checks.
	maxClaimsAhead = 64
)

// checks compares this replica's results with the other voters' and with the log's.
type checks struct {
	// own begins at the last that the log has confirmed. expected are the log's that the machine has yet to reach.
	own, expected []Check
	loaded        uint64
	term          uint64 // of the last entry that the machine has applied
	// unsettled are the ends of the batches whose results do not count yet.
	unsettled []batchEnd
	others    map[NodeID]*repeater
	// led is the At up to which a leader has had the same results, and repeated the check up to which most voters have too.
	led      uint64
	repeated Check

	settled, reported Settled
	told              Claim
	halt              error
}

type batchEnd struct{ index, at uint64 }

// repeater is what another voter has claimed.
type repeater struct {
	matched uint64 // the At up to which it has had the same results
	loaded  uint64 // as of then
	differs Claim  // the last that was not the same
	ahead   []Claim
}

// Loaded reports that the machine has loaded a snapshot. That was kept only once its results counted.
func (c *Core) Loaded(at Position, own []Check) {
	k := &c.checks
	k.own, k.unsettled = append(k.own[:0], own...), nil
	k.loaded, k.repeated = k.latest().At, k.latest()
	k.settled.Agreed, k.settled.Logged = k.loaded, k.loaded
	c.Applied(at, nil)
}

// Applied reports that the machine has done a Task that has a Last, and gives its checks.
func (c *Core) Applied(last Position, own []Check) {
	k := &c.checks
	k.own, k.term = append(k.own, own...), last.Term
	if n := len(k.unsettled); n > 0 && len(own) == 0 {
		k.unsettled[n-1].index = last.Index
	} else {
		k.unsettled = append(k.unsettled, batchEnd{last.Index, k.latest().At})
	}
}

// Halted returns how this replica's results are known not to be the cluster's, or nil. The driver must then call nothing more.
func (c *Core) Halted() error { return c.checks.halt }

func (k *checks) latest() Check {
	if len(k.own) == 0 {
		return Check{}
	}
	return k.own[len(k.own)-1]
}

// find returns where this replica's check of a point is, unless that has been dropped.
func (k *checks) find(at uint64) (int, bool) {
	return slices.BinarySearchFunc(k.own, at, func(own Check, at uint64) int { return cmp.Compare(own.At, at) })
}

func (c *Core) claim() Claim {
	return Claim{Check: c.checks.latest(), Loaded: c.checks.loaded, Leading: c.Leads(c.checks.term)}
}

// askForClaims makes up for those that were lost, or sent before this replica started.
func (c *Core) askForClaims() {
	if k := &c.checks; k.latest().At > k.settled.Agreed {
		c.sendVoters(Message{Claim: new(c.claim()), AskClaim: true})
	}
}

func (c *Core) hearClaim(m Message) {
	k := &c.checks
	if m.AskClaim {
		c.send(m.From, Message{Claim: new(c.claim())})
	}
	if !c.members.isVoter(m.From) {
		return
	}
	if k.others == nil {
		k.others = map[NodeID]*repeater{}
	}
	r := cmp.Or(k.others[m.From], new(repeater))
	k.others[m.From] = r
	// The oldest are kept, or a voter that is always ahead would never be compared.
	i, _ := slices.BinarySearchFunc(r.ahead, m.Claim.Check.At, func(c Claim, at uint64) int { return cmp.Or(cmp.Compare(c.Check.At, at), -1) })
	if !slices.Contains(r.ahead, *m.Claim) {
		r.ahead = slices.Insert(r.ahead, i, *m.Claim)[:min(len(r.ahead)+1, maxClaimsAhead)]
	}
}

// settle works out which results count, from all that has been applied and heard.
func (c *Core) settle(now time.Time) {
	k := &c.checks
	k.compareLogged()
	if k.halt != nil {
		return
	}
	if !now.Before(c.silentUntil) {
		c.tellClaim()
	}
	for _, r := range k.others {
		k.compareClaims(r)
	}
	if c.Leads(k.term) {
		k.led = k.latest().At
	}
	if k.halt = c.outvoted(); k.halt != nil {
		return
	}
	if i, found := k.find(min(k.led, c.mostVotersMatch())); found && k.own[i].At > k.repeated.At {
		k.repeated = k.own[i]
		if c.members.voters() > 1 {
			k.settled.Agreed = max(k.settled.Agreed, k.repeated.At)
		}
	}
	for len(k.unsettled) > 0 && k.unsettled[0].at <= k.settled.Agreed {
		k.settled.Index, k.unsettled = k.unsettled[0].index, k.unsettled[1:]
	}
}

// tellClaim spares a voter the word of a follower when that voter and the leader are a majority.
func (c *Core) tellClaim() {
	claim := c.claim()
	if claim == c.checks.told || claim.Check.At == 0 || !c.members.isVoter(c.cfg.ID) {
		return
	}
	c.checks.told = claim
	for _, m := range c.members.Members {
		if m.ID != c.cfg.ID && (c.leads() || m.ID == c.leader || !m.Voter || c.members.voters() > 3) {
			c.send(m.ID, Message{Claim: &claim})
		}
	}
}

func (k *checks) compareLogged() {
	for ; len(k.expected) > 0 && k.expected[0].At <= k.latest().At; k.expected = k.expected[1:] {
		logged := k.expected[0]
		i, found := k.find(logged.At)
		if !found { // A later check, or the snapshot, has covered it.
			continue
		}
		if k.own[i] != logged {
			k.halt = fmt.Errorf("the results that it got up to version %d are not those that the log has confirmed", logged.At)
			return
		}
		k.own = k.own[i:]
		k.settled.Agreed, k.settled.Logged = max(k.settled.Agreed, logged.At), logged.At
	}
}

func (k *checks) compareClaims(r *repeater) {
	for ; len(r.ahead) > 0 && r.ahead[0].Check.At <= k.latest().At; r.ahead = r.ahead[1:] {
		claim := r.ahead[0]
		switch i, found := k.find(claim.Check.At); {
		case !found:
		case k.own[i] != claim.Check:
			r.differs = claim
		default:
			r.matched, r.loaded = max(r.matched, claim.Check.At), claim.Loaded
			if claim.Leading {
				k.led = max(k.led, claim.Check.At)
			}
			if claim.Check.At >= r.differs.Check.At { // A restart has mended it.
				r.differs = Claim{}
			}
		}
	}
}

// mostVotersMatch returns the At up to which most voters have had this replica's results.
func (c *Core) mostVotersMatch() uint64 {
	matched := make([]uint64, 0, 8)
	for _, m := range c.members.Members {
		switch r := c.checks.others[m.ID]; {
		case !m.Voter:
		case m.ID == c.cfg.ID:
			matched = append(matched, c.checks.latest().At)
		case r != nil:
			matched = append(matched, r.matched)
		}
	}
	slices.Sort(matched)
	if spare := len(matched) - (c.members.voters()/2 + 1); spare >= 0 {
		return matched[spare]
	}
	return 0
}

// differing lists the voters whose results are not this replica's, at a point that does not count yet.
func (c *Core) differing() (voters []NodeID) {
	for _, m := range c.members.Members {
		if r := c.checks.others[m.ID]; m.Voter && r != nil && r.differs.Check.At > c.checks.settled.Agreed {
			voters = append(voters, m.ID)
		}
	}
	return voters
}

// outvoted returns why this replica must halt, or nil.
//
// A fault that shows only in a loaded state reaches the majority by a rolling restart. So voters that have all loaded theirs since
// the leader did cannot outvote it: they halt, and it follows once it has lost its quorum.
func (c *Core) outvoted() error {
	k, differing := &c.checks, c.differing()
	if 2*len(differing) > c.members.voters() {
		if c.leads() && !slices.ContainsFunc(differing, func(id NodeID) bool { return k.others[id].differs.Loaded <= k.loaded }) {
			return nil
		}
		return fmt.Errorf("the results that it got after version %d are not those of most voters", k.settled.Agreed)
	}
	for _, id := range differing {
		if leader := k.others[id].differs; leader.Leading && c.mostVotersMatch() >= leader.Check.At && c.matchersLoadedAfter(leader) {
			return fmt.Errorf("the results that it got after version %d are not the leader's, and every voter that shares them has loaded its state since the leader did", k.settled.Agreed)
		}
	}
	return nil
}

func (c *Core) matchersLoadedAfter(leader Claim) bool {
	return !slices.ContainsFunc(c.members.Members, func(m Member) bool {
		if m.ID == c.cfg.ID {
			return m.Voter && c.checks.loaded <= leader.Loaded
		}
		r := c.checks.others[m.ID]
		return m.Voter && r != nil && r.matched >= leader.Check.At && r.loaded <= leader.Loaded
	})
}

// checkToLog is zero if the leader has logged the last that was repeated.
func (c *Core) checkToLog() Check {
	if k := &c.checks; k.repeated.At > max(c.lead.checked, k.settled.Logged) {
		return k.repeated
	}
	return Check{}
}
