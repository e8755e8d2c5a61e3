// Package vm describes a VM as controllers and hosts speak of it to each other.
package vm

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Spec is a VM as its host should run it.
type Spec struct {
	ID       id.VM       `cbor:"1,keyasint"`
	Tenant   id.Tenant   `cbor:"2,keyasint"`
	Addr     policy.Addr `cbor:"3,keyasint"`
	Name     string      `cbor:"4,keyasint,omitempty"`
	CPUs     uint32      `cbor:"5,keyasint,omitempty"`
	MemoryMB uint32      `cbor:"6,keyasint,omitempty"`
	// Stopped says that the VM should be off, and keep its disk.
	Stopped bool `cbor:"7,keyasint,omitempty"`
	// Boot rises with each start, stop, reboot and move. A VM running under another number is restarted.
	Boot     uint32   `cbor:"8,keyasint,omitempty"`
	Image    *Image   `cbor:"9,keyasint,omitempty"`
	SSHKeys  []string `cbor:"10,keyasint,omitempty"`
	UserData string   `cbor:"11,keyasint,omitempty"`
}

// Image is a disk that guests boot from.
type Image struct {
	URL    string `cbor:"1,keyasint"`
	SHA256 string `cbor:"2,keyasint"` // lower-case hexadecimal
}

// Phase is what a VM is doing. The numbers are stored and sent, and never change.
type Phase uint8

// The phases.
const (
	Running Phase = 1
	Stopped Phase = 2
	Failed  Phase = 3 // it could not be started
	Crashed Phase = 4 // it ended without being asked to
)

// AtFlowLimit is the Reason of a running VM for which its host has lately refused a flow. It is stored, and never changes.
const AtFlowLimit = "it is at its limit of connections, and new ones are refused"

// Status is what became of one boot of a VM.
type Status struct {
	ID     id.VM  `cbor:"1,keyasint"`
	Boot   uint32 `cbor:"2,keyasint,omitempty"`
	Phase  Phase  `cbor:"3,keyasint"`
	Reason string `cbor:"4,keyasint,omitempty"`
}
