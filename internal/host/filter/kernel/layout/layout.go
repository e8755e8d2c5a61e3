// Package layout describes the kernel's maps. One Go struct serves both sides of each: the agent that fills it, and the program that reads it.
package layout

import (
	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Format is the version of all that this package lays out. An agent takes over
// maps of its own format with no drop, whatever their program, and replaces any others.
const Format = 2

// Shared is the one value of the state map. The program reads only its start.
type Shared struct {
	HostState
	RoomIDs [MaxRooms]uint32
}

// HostState is what every packet needs, whatever its tenant.
type HostState struct {
	Format uint32
	Host   id.Host
	Token  id.Token
	// Commit is the number of the last update, above the StoreRef of the fleet's store. One write to it makes an update.
	Commit uint64
	// Lease is the deadline on the program's clock, which is CLOCK_BOOTTIME and Skew, in nanoseconds. Only tests set Skew.
	Lease, Skew uint64

	TunnelAddr                  policy.Addr
	TunnelDevice, OutsideDevice uint32
	// MTU is the VMs'.
	MTU uint32
}

// Maps are those of the main program. All but the scratch areas are pinned.
type Maps struct {
	State       *ebpf.Map `ebpf:"state"`
	Memo        *ebpf.Map `ebpf:"memo"`
	Stores      *ebpf.Map `ebpf:"stores"`
	StoreIDs    *ebpf.Map `ebpf:"store_ids"`
	Rooms       *ebpf.Map `ebpf:"rooms"`
	Ports       *ebpf.Map `ebpf:"ports"`
	Answers     *ebpf.Map `ebpf:"answers"`
	AnswerIDs   *ebpf.Map `ebpf:"answer_ids"`
	Scratch     *ebpf.Map `ebpf:"scratch"`
	GateScratch *ebpf.Map `ebpf:"gate_scratch"`
}
