package layout

import "github.com/palisade-cloud/palisade/internal/core/policy"

// NamesDevice leads from the switch to the namespace in which the host's resolver listens.
const NamesDevice = PlainOutDevice + 1

// The resolver knows a VM by an alias, which is an address that names its room: the end of that map's id, above its slot.
// So a late answer finds no room, and never reaches the next owner of the VM's own address.
const (
	AliasBase     = 32 << 24
	AliasSlotBits = 12
	AliasIDMask   = 1<<17 - 1
)

var _ [1<<AliasSlotBits - MaxRooms]struct{}

// Alias is that of the room whose map has this id.
func Alias(slot, mapID uint32) policy.Addr {
	return policy.Addr(AliasBase | mapID&AliasIDMask<<AliasSlotBits | slot)
}
