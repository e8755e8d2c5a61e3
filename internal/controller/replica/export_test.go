package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const TurnsAtOnce = turnsAtOnce

// Next is Replica.Next for one link.
func (l *Link) Next(now time.Time) (*wire.Update, error) {
	out := l.r.Next(now, []*Link{l}, nil)[0]
	return out.Update, out.Err
}
