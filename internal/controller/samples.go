package controller

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A record that changes in memory may never change a result, so controllers also compare the records themselves.
// Here a vote will do: no restart can spread such a difference, since a load checks the same fingerprints. And it halts only a minority.

const (
	// sampleMark begins a message that holds a sample. No CBOR does.
	sampleMark = 0xfc
	// samplesKept of each controller let one that lags by a minute be compared.
	samplesKept = 8
	// idleSampleAfter is longer than replica.SampleEvery, so that a busy log picks every sample.
	idleSampleAfter = replica.SampleEvery * 3 / 2
)

// sample is the fingerprint of a controller's records at a version.
type sample struct {
	Version id.Version
	Records fingerprint.Sum
}

// samples has each controller's latest, oldest first, with one for a version.
type samples struct {
	mu sync.Mutex
	of map[consensus.NodeID][]sample
}

func (s *samples) add(from consensus.NodeID, next sample) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.of == nil {
		s.of = map[consensus.NodeID][]sample{}
	}
	kept := append(slices.DeleteFunc(s.of[from], func(old sample) bool { return old.Version >= next.Version }), next)
	s.of[from] = kept[max(0, len(kept)-samplesKept):]
}

// outvoted returns a version at which most voters agree with each other and not with a controller, or zero.
func (s *samples) outvoted(self consensus.NodeID, members []consensus.Member) id.Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	voters, votes := 0, map[sample]int{}
	for _, m := range members {
		if m.Voter {
			voters++
			for _, theirs := range s.of[m.ID] {
				votes[theirs]++
			}
		}
	}
	for theirs, n := range votes {
		if own, found := s.at(self, theirs.Version); found && own != theirs && 2*n > voters {
			return own.Version
		}
	}
	return 0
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

func (s *samples) at(of consensus.NodeID, v id.Version) (_ sample, found bool) {
	if i := slices.IndexFunc(s.of[of], func(one sample) bool { return one.Version == v }); i >= 0 {
		return s.of[of][i], true
	}
	return sample{}, false
}

// offerSample replaces a state that still waits, so that controllers which have fallen behind meet again at the newest. Only the applier calls it.
func (c *controller) offerSample(s *state.State) {
	select {
	case <-c.sampleDue:
	default:
	}
	c.sampleDue <- s
}

// hearSample reports whether a message was a sample.
func (c *controller) hearSample(from consensus.NodeID, payload []byte) bool {
	if len(payload) != 17 || payload[0] != sampleMark {
		return false
	}
	c.samples.add(from, sample{id.Version(binary.BigEndian.Uint64(payload[1:])), fingerprint.Sum(binary.BigEndian.Uint64(payload[9:]))})
	c.sampleHeard.raise()
	return true
}

func (s sample) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{sampleMark}, uint64(s.Version)), uint64(s.Records))
}

// compareStates halts this controller if most voters hold other records.
func (c *controller) compareStates(ctx context.Context) {
	idle := time.NewTimer(idleSampleAfter)
	defer idle.Stop()
	take := func(s *state.State) {
		// Where results differ, as they may at an upgrade, those that were given first count, and no vote.
		if s.Results() != 0 && c.log.AwaitChecked(ctx, api.CheckTimeout) == nil {
			own := sample{s.Ledger().Version(), s.Fingerprint()}
			c.samples.add(c.Node.ID, own)
			c.broadcast(own.encode())
		}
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
			c.log.Halt(c.replica.Diverge(fmt.Sprintf("the records that it held at version %d are not those of most voters", v)))
			c.diverged.raise()
		}
	}
}
