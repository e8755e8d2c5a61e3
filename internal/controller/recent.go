package controller

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// recentProposals are what this controller has lately proposed for hosts. A change of leader may have lost any of them,
// and a host would repeat its report only after a back-off, while a client waits for that VM. A second copy does nothing.
type recentProposals struct {
	to    func(command []byte) error
	now   time.Time
	under leadership
	kept  []proposal // oldest first
}

type proposal struct {
	at      time.Time
	command []byte
}

// follow gives a new leader all that was proposed in the time that it takes to replace one.
func (r *recentProposals) follow(now time.Time, is leadership) {
	r.now = now
	for len(r.kept) > 0 && now.Sub(r.kept[0].at) > timing.Repropose {
		r.kept[0] = proposal{}
		r.kept = r.kept[1:]
	}
	if is.leader == 0 || is == r.under {
		return
	}
	r.under = is
	for _, p := range r.kept {
		_ = r.to(p.command) // the host still asks again
	}
}

func (r *recentProposals) propose(command []byte) error {
	r.kept = append(r.kept, proposal{r.now, command})
	return r.to(command)
}
