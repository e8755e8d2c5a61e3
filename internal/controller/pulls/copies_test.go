package pulls

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// copiesFor begins a host's pull, and returns the copies that its answer lists.
func (r *rig) copiesFor(h id.Host, cold bool) []wire.Copy {
	r.ask(h, cold, 1, wire.Span{End: 1})
	first := r.readAndSend(timing.Batch)[0]
	answer := make([]byte, first.Size)
	copy(answer, first.Bytes)
	copies, _ := wire.CutCopies(answer)
	return copies
}

// roleOf begins a host's pull, and says what its answer has it do about the snapshot.
func (r *rig) roleOf(h id.Host, cold bool) string {
	switch copies := r.copiesFor(h, cold); {
	case len(copies) == 0:
		return "takes"
	case copies[0].Lender == policy.Endpoint{}:
		return "keeps"
	}
	return "borrows"
}

func TestOneHostOfARackKeepsEachCopy(t *testing.T) {
	r := newRig(wire.LeastCopy)
	r.rackSize = 10
	expect := func(who string, h id.Host, cold bool, want string) {
		t.Helper()
		if got := r.roleOf(h, cold); got != want {
			t.Fatalf("%s %s it, where it should be one that %s it", who, got, want)
		}
	}
	expect("a host with no rack", 1, true, "takes")
	expect("the first", 10, true, "keeps")
	expect("one beside it", 11, true, "takes")
	r.request(10, &wire.PullRequest{ID: 1})
	expect("the next after the first has gone to another replica", 12, true, "keeps")
	r.request(12, &wire.PullRequest{ID: 1, Lends: true})
	expect("the next after that one is done", 13, true, "borrows")
	expect("a warm host", 14, false, "takes")
	expect("another rack's", 20, true, "keeps")
	r.request(13, &wire.PullRequest{ID: 1, Lends: true, LetDown: true})
	expect("the next after the lender has failed", 15, true, "keeps")
	r.request(15, &wire.PullRequest{ID: 1, Lends: true})
	expect("the lender, after another boot,", 15, true, "keeps")
	r.request(15, &wire.PullRequest{ID: 1, Lends: true})
	r.send(wire.CopyLife)
	expect("a latecomer", 16, true, "keeps")
}

// Otherwise whoever overheard one small request could have every rack's lender send a whole turn to its borrower.
func TestARequestForALoanMeansNothingToAnotherLender(t *testing.T) {
	r := newRig(wire.LeastCopy)
	r.rackSize = 10
	channelFor := func(h id.Host) wire.Channel {
		r.pull++
		copies := r.copiesFor(h, true)
		r.request(h, &wire.PullRequest{ID: r.pull, Lends: true})
		return new(wire.Sender).CopyChannel(copies[0])
	}
	lender, other, borrower := channelFor(10), channelFor(20), channelFor(11)
	if _, ok := lender.Open(borrower.Seal(nil, new(wire.Borrow))); !ok {
		t.Error("the borrower's own lender cannot open its request")
	}
	if _, ok := other.Open(borrower.Seal(nil, new(wire.Borrow))); ok {
		t.Error("another rack's lender takes it too")
	}
}

func TestColdHostsOfOtherRacksPassThoseThatCouldSoonBorrow(t *testing.T) {
	r := newRig(wire.LeastCopy)
	r.rackSize = 10
	for _, h := range []id.Host{10, 11, 12, 20, 21, 30} {
		r.ask(h, true, 1, wire.Span{End: 1})
	}
	if got := hostsOf(r.readAndSend(timing.Retry)); !slices.Equal(got, []id.Host{10, 20, 30, 11, 12, 21}) {
		t.Errorf("they were served in the order %v", got)
	}
}
