package replica

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// inbox is what links and other replicas have left for Step and BeginRead.
type inbox struct {
	mu sync.Mutex
	mail
	posted bool
	unread []*Link
	// The leader's latest list is missed until a read has followed it, and then summonable.
	missed, summonable *missed
}

type mail struct {
	acks    []rollout.Ack // from this replica's links
	relayed []rollout.Ack // from other replicas'
	reaches []rollout.Reach
	peers   []Peer // the senders of those
	joins   []join
	reports []state.VMReport
}

func (m *mail) addReports(h id.Host, statuses []vm.Status) {
	for _, s := range statuses {
		m.reports = append(m.reports, state.VMReport{Host: h, Status: s})
	}
}

func (r *Replica) post(add func(*mail)) {
	r.inbox.mu.Lock()
	defer r.inbox.mu.Unlock()
	if add(&r.inbox.mail); !r.inbox.posted {
		r.inbox.posted = true
		r.cfg.WantStep()
	}
}

// Peer tells the other replicas apart.
type Peer uint64

// Hear takes what another replica's Step sent.
func (r *Replica) Hear(from Peer, payload []byte) error {
	var err error
	r.post(func(in *mail) { in.peers, err = append(in.peers, from), in.addRelayed(payload) })
	return err
}
