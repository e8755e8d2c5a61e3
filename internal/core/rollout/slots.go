package rollout

import (
	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// SlotIndex finds hosts' slots. Every acknowledgement needs one, so it is a table whose entries can be read ahead. The zero value is empty.
type SlotIndex struct{ flat.Map[id.Host, int32] }

// Of reports false for a host that is not in the index.
func (x *SlotIndex) Of(host id.Host) (int32, bool) {
	if s := x.Find(host); s != nil {
		return *s, true
	}
	return 0, false
}
