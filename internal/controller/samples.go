package controller

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// A record that changes in memory may never change a result, so controllers also compare the records themselves.
// Here a vote will do: no restart can spread such a difference, since a load checks the same fingerprints. And it halts only a minority.
// But a snapshot copies it, so a voter that has loaded one counts against a controller only once they have agreed.
// With too few voters for a vote, each controller compares a frozen state with what that was at the sample before.

const (
	// sampleMark begins a message that holds a sample. No CBOR does.
	sampleMark = 0xfc
	// samplesKept of each controller let one that lags by a minute be compared.
	samplesKept = 8
	// leastToOutvote is how many voters it takes to tell which one differs.
	leastToOutvote = 3
	// idleSampleAfter is longer than replica.SampleEvery, so that a busy log picks every sample.
	idleSampleAfter = replica.SampleEvery * 3 / 2
)

// sample is the fingerprint of a controller's records at a version.
type sample struct {
	Version id.Version
	Records fingerprint.Sum
}

// sampledState is a frozen state, and the fingerprint that it had.
type sampledState struct {
	state   *store.View
	records fingerprint.Sum
}

// samples has each controller's latest, oldest first, with one for a version.
type samples struct {
	mu sync.Mutex
	of map[consensus.NodeID][]sample
	// origins say where each controller's state came from.
	origins map[consensus.NodeID]origin
}

type origin struct {
	// loaded is the version of the snapshot, or zero if the state has only ever followed the log.
	loaded id.Version
	// agreed has those that have held the same records since.
	agreed map[consensus.NodeID]bool
}

func (s *samples) add(from consensus.NodeID, loaded id.Version, next sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.of == nil {
		s.of, s.origins = map[consensus.NodeID][]sample{}, map[consensus.NodeID]origin{}
	}
	if o, known := s.origins[from]; !known || o.loaded != loaded {
		s.of[from], s.origins[from] = nil, origin{loaded, map[consensus.NodeID]bool{}}
	}
	kept := append(slices.DeleteFunc(s.of[from], func(old sample) bool { return old.Version >= next.Version }), next)
	s.of[from] = kept[max(0, len(kept)-samplesKept):]
	for other, theirs := range s.of {
		if slices.Contains(theirs, next) {
			s.origins[from].agreed[other], s.origins[other].agreed[from] = true, true
		}
	}
}

// forget drops the samples of a controller that has halted, since it comes back with another state.
func (s *samples) forget(halted consensus.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.of, halted)
	delete(s.origins, halted)
}

// independent reports whether a state is no copy of a difference from a controller's.
func (o origin) independent(of consensus.NodeID) bool { return o.loaded == 0 || o.agreed[of] }

// outvoted returns a version at which most voters agree with each other and not with a controller, or zero.
func (s *samples) outvoted(self consensus.NodeID, members []consensus.Member) id.Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	votes := map[sample]int{}
	for _, m := range members {
		if m.Voter && s.origins[m.ID].independent(self) {
			for _, theirs := range s.of[m.ID] {
				votes[theirs]++
			}
		}
	}
	for theirs, n := range votes {
		if own, found := s.at(self, theirs.Version); found && own != theirs && 2*n > countVoters(members) {
			return own.Version
		}
	}
	return 0
}

func countVoters(members []consensus.Member) (n int) {
	for _, m := range members {
		if m.Voter {
			n++
		}
	}
	return n
}

// differingFrom returns those that differ from a controller at the last version which both have sampled.
func (s *samples) differingFrom(self consensus.NodeID) (others []consensus.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other, list := range s.of {
		differs := false
		for _, theirs := range list {
			if own, found := s.at(self, theirs.Version); found {
				differs = own != theirs
			}
		}
		if differs {
			others = append(others, other)
		}
	}
	slices.Sort(others)
	return others
}

// differing names the controllers whose results or records are not this one's, while no majority has settled which are right.
func (c *controller) differing() []consensus.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.log.Status().Differing, c.samples.differingFrom(c.Node.ID)))))
}

func (s *samples) at(of consensus.NodeID, v id.Version) (_ sample, found bool) {
	if i := slices.IndexFunc(s.of[of], func(one sample) bool { return one.Version == v }); i >= 0 {
		return s.of[of][i], true
	}
	return sample{}, false
}

// offerSample replaces a state that still waits, so that controllers which have fallen behind meet again at the newest. One goroutine calls it.
func (c *controller) offerSample(s *store.View) {
	select {
	case <-c.sampleDue:
	default:
	}
	c.sampleDue <- s
}

// hearSample reports whether a message was a sample.
func (c *controller) hearSample(from consensus.NodeID, payload []byte) bool {
	var m sampleMessage
	if len(payload) == 0 || payload[0] != sampleMark {
		return false
	}
	if _, err := binary.Decode(payload, binary.BigEndian, &m); err == nil {
		c.samples.add(from, m.Loaded, m.Sample)
		c.sampleHeard.raise()
	}
	return true
}

type sampleMessage struct {
	Mark   byte
	Loaded id.Version
	Sample sample
}

func (s sample) encode(loaded id.Version) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, sampleMessage{sampleMark, loaded, s}) // Its size is fixed.
	return encoded
}

// compareStates halts this controller if most voters hold other records, or if its own have changed by themselves.
func (c *controller) compareStates(ctx context.Context) {
	idle := time.NewTimer(idleSampleAfter)
	defer idle.Stop()
	take := func(s *store.View) {
		c.takeSample(s, pause.Stints(ctx))
		idle.Reset(idleSampleAfter)
	}
	for c.log.Halted() == nil {
		select {
		case s := <-c.sampleDue:
			take(s)
		case <-idle.C:
			take(c.replica.State())
		case <-c.sampleHeard:
		case <-ctx.Done():
			return
		}
		if v := c.samples.outvoted(c.Node.ID, c.log.Status().Members); v != 0 {
			c.haltForRecords(v, "are not those of most voters")
		}
	}
}

func (c *controller) takeSample(s *store.View, rest func()) {
	if s.Results() == 0 {
		return
	}
	own := sample{s.Ledger().Version(), s.PacedFingerprint(rest)}
	if c.checkMemory(rest) != nil {
		return
	}
	var kept *sampledState
	if countVoters(c.log.Status().Members) < leastToOutvote {
		kept = &sampledState{s, own.Records}
	}
	c.lastSampled.Store(kept)
	c.samples.add(c.Node.ID, s.LoadedAt(), own)
	c.broadcast(own.encode(s.LoadedAt()))
}

// checkMemory halts this controller if the state that it last sampled has changed. That shares with a later one every record
// which no command has replaced. It comes after the later one is read, so that no change falls between the two.
func (c *controller) checkMemory(rest func()) error {
	last := c.lastSampled.Load()
	if last == nil || last.state.PacedFingerprint(rest) == last.records {
		return nil
	}
	c.haltForRecords(last.state.Ledger().Version(), "have changed in its memory")
	return c.log.Halted()
}

// unlessAltered fails a snapshot that may hold an altered record, since it would replace the log that has the true one.
func (c *controller) unlessAltered(save func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		if err := save(w); err != nil {
			return err
		}
		return c.checkMemory(func() { _, _ = w.Write(nil) }) // The writer sets the pace.
	}
}

func (c *controller) haltForRecords(at id.Version, fault string) {
	c.log.Halt(c.replica.Diverge(fmt.Sprintf("the records that it held at version %d %s", at, fault)))
}
