package closing

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
)

// word is what a replica says of its handover: the digest, or that it abstains. It is empty until then.
type word string

const abstains word = "abstains"

func (w word) isDigest() bool { return w != "" && w != abstains }

// poll gathers the replicas' words. Any goroutine may use it.
type poll struct {
	self consensus.NodeID

	mu    sync.Mutex
	words map[consensus.NodeID]word
	// imported is nil until a controller of the next release is met. It is empty if that did not import a handover of its own.
	imported *word
}

func newPoll(self consensus.NodeID) *poll {
	return &poll{self: self, words: map[consensus.NodeID]word{}}
}

func (p *poll) hear(from consensus.NodeID, said []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.words[from] = word(said)
}

func (p *poll) say(own word) { p.hear(p.self, []byte(own)) }

func (p *poll) wordOf(replica consensus.NodeID) word {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.words[replica]
}

func (p *poll) own() word { return p.wordOf(p.self) }

func (p *poll) meetSuccessor(imported string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.imported == nil || imported != "" {
		p.imported = new(word(imported))
	}
}

func (p *poll) successor() (imported word, met bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.imported == nil {
		return "", false
	}
	return *p.imported, true
}

// announce tells the others this replica's word, and reports whether that is decided.
func (p *poll) announce(r *replica) bool {
	members := r.Status().Members
	for _, m := range members {
		if m.ID != p.self {
			r.Send(m.ID, []byte(p.own()))
		}
	}
	return p.decided(members)
}

// decided reports whether some voter has this replica's word, and the others have that too or abstain.
// So one that abstains is decided only if all voters do.
func (p *poll) decided(members []consensus.Member) (shared bool) {
	own := p.own()
	for _, m := range members {
		switch theirs := p.wordOf(m.ID); {
		case !m.Voter:
		case theirs == own:
			shared = true
		case theirs != abstains:
			return false
		}
	}
	return shared
}
