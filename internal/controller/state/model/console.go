package model

import "github.com/palisade-cloud/palisade/internal/core/id"

// ConsoleSession is the one that has a VM's serial console. A stored one is never written to.
type ConsoleSession struct {
	// Opened is the version that logged it, by which the trail names it.
	Opened id.Version   `cbor:"1,keyasint"`
	Relay  ConsoleRelay `cbor:"2,keyasint"`
}

// ConsoleRelay lets a controller know its own sessions.
type ConsoleRelay struct {
	Controller string `cbor:"1,keyasint,omitempty"`
	// Run is drawn at each start of the controller, which then ends the sessions of its other runs. Attempt is drawn for each session.
	Run     uint64 `cbor:"2,keyasint,omitempty"`
	Attempt uint64 `cbor:"3,keyasint,omitempty"`
}

// CloseConsole notes that a session has ended. It has no actor, since the session's token may be gone.
type CloseConsole struct {
	Tenant id.Tenant  `cbor:"1,keyasint"`
	VM     id.VM      `cbor:"2,keyasint"`
	Opened id.Version `cbor:"3,keyasint"`
	Why    string     `cbor:"4,keyasint"`
	// Ended is set if that is known, and was long before the command could be logged.
	Ended Time `cbor:"5,keyasint,omitempty"`
}

// HasConsoleSession reports whether the session that a version opened is still the VM's.
func (v *VM) HasConsoleSession(opened id.Version) bool {
	return v.Console != nil && v.Console.Opened == opened
}
