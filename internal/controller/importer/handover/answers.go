package handover

import (
	"fmt"
	"strings"
)

// BridgeVariable is the environment variable that names the first bridge's program, if that is not beside palisade. The second is beside the first.
const BridgeVariable = "PALISADE_BRIDGE"

// These pass in CBOR between the bridge and the program that runs it.

// Backup is the part of a backup that crosses the bridge. State goes in as an earlier release's snapshot, and comes out as a handover.
type Backup struct {
	State, History []byte
	// Altered says in what the state may not be the one that clients were told of.
	Altered []string
	// Unvouched says that the release which wrote it did not record whether all of its state was committed.
	Unvouched bool
}

// Salvaged is a backup of an earlier release, as the bridge makes it from a folder, and what the bridge found on the way.
type Salvaged struct {
	Archive   []byte
	Committed Version
	Short     bool
	Doubts    []string
}

// Uncleared has the tenants that release 0.4.0 may have altered, and why the history cannot rule that out.
type Uncleared struct {
	Tenants []string
	Why     string
}

// Some words the first few tenants.
func (u Uncleared) Some() string {
	const named = 10
	switch n := len(u.Tenants); {
	case n == 1:
		return "tenant " + u.Tenants[0]
	case n > named:
		return fmt.Sprintf("tenants %s and %d more", strings.Join(u.Tenants[:named], ", "), n-named)
	}
	return "tenants " + strings.Join(u.Tenants, ", ")
}
