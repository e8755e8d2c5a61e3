package frame

import (
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
)

// Consoles is what a controller keeps for the serial consoles that it relays.
type Consoles struct {
	Slots *share.Budget
	Run   uint64 // see state.ConsoleSession
}
