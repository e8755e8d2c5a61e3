package core

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Backlog is the datagrams that came while a Core was busy. It is not safe for concurrent use.
//
// Grants and vouches go first. Of the rest, the newest does: that update holds all the older ones, so a host that is slow to
// apply them falls no further behind. Those then cost little, and go before any that come meanwhile, since an answer may be among them.
type Backlog struct{ leases, inHand, waiting []Arrival }

// Arrival is a datagram and its sender.
type Arrival struct {
	From policy.Endpoint
	Data []byte
}

// backlogSize holds what a witness of thousands is asked in a moment. Past it, the older half is lost.
const backlogSize = 4096

// Add keeps the datagram.
func (b *Backlog) Add(a Arrival) {
	queue := &b.waiting
	if kind := wire.KindOf(a.Data); kind == wire.KindGrant || kind == wire.KindVouch {
		queue = &b.leases
	}
	if len(*queue) == backlogSize {
		*queue = slices.Delete(*queue, 0, backlogSize/2)
	}
	*queue = append(*queue, a)
}

// Next returns false if none is left.
func (b *Backlog) Next() (a Arrival, ok bool) {
	queue := &b.leases
	if len(b.leases) == 0 {
		if queue = &b.inHand; len(b.inHand) == 0 {
			b.inHand, b.waiting = b.waiting, nil
		}
	}
	last := len(*queue) - 1
	if last < 0 {
		return a, false
	}
	a = (*queue)[last]
	*queue = slices.Delete(*queue, last, last+1)
	return a, true
}
