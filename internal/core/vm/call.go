package vm

import (
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Call is a request that a controller carries to one VM's driver, or for Flows and Port to a host. Exactly one
// of Probe, Trace, Console, Counters, Flows and Port is set.
type Call struct {
	VM    id.VM  `cbor:"1,keyasint"`
	Probe *Probe `cbor:"2,keyasint,omitempty"`
	// Trace asks what the host saw of the recent probe with this tag.
	Trace uint32 `cbor:"3,keyasint,omitempty"`
	// Console asks for the last MaxConsole bytes of the VM's console.
	Console bool `cbor:"4,keyasint,omitempty"`
	// Counters asks for all that the filter has dropped of the VM's packets.
	Counters bool `cbor:"5,keyasint,omitempty"`
	// Collect is about all of the host's VMs.
	Collect *Collect `cbor:"520,keyasint,omitempty"`
	// Instance keeps the call from another VM that the host still has under the same id.
	Instance Instance    `cbor:"70,keyasint,omitzero"`
	Flows    *FlowsQuery `cbor:"500,keyasint,omitempty"`
	Port     *PortQuery  `cbor:"501,keyasint,omitempty"`
}

// Probe has a VM send tagged packets of one flow, and count the answers. The
// call returns when all are answered, or Wait after the last was sent.
type Probe struct {
	Tag   uint32       `cbor:"1,keyasint"` // random, not zero
	To    policy.Addr  `cbor:"2,keyasint"`
	Proto policy.Proto `cbor:"3,keyasint"` // TCP, UDP, or ICMP for an echo
	Port  uint16       `cbor:"4,keyasint,omitempty"`
	// Count packets, from 1 to MaxProbes, are sent Interval apart.
	Count    uint32        `cbor:"5,keyasint"`
	Interval time.Duration `cbor:"6,keyasint,omitempty"`
	Wait     time.Duration `cbor:"7,keyasint,omitempty"`
}

// The limits of a call.
const (
	MaxProbes  = 10000
	MaxConsole = 256 << 10
	// CallTimeout ends a call at the controller and at the host. It is under what the client allows for one.
	CallTimeout = 8 * time.Second
)

// Answer is the result of a Call.
type Answer struct {
	// Sent and Answered count a Probe's packets.
	Sent     uint32 `cbor:"1,keyasint,omitempty"`
	Answered uint32 `cbor:"2,keyasint,omitempty"`
	// RoundTrip is that of the first packet to be answered.
	RoundTrip time.Duration `cbor:"3,keyasint,omitempty"`
	// Received counts, for a Trace, the probe's packets that reached the VM.
	Received uint32 `cbor:"4,keyasint,omitempty"`
	// Drops are those that the host saw, for a Probe or a Trace, if its filter reports them.
	Drops          []Drop         `cbor:"5,keyasint,omitempty"`
	Console        []byte         `cbor:"6,keyasint,omitempty"`
	Batch          Batch          `cbor:"520,keyasint,omitzero"`
	Counters       *packet.Drops  `cbor:"7,keyasint,omitempty"`
	RefusedQueries []flow.Refusal `cbor:"1300,keyasint,omitempty"` // with Counters
	Flows          *Flows         `cbor:"500,keyasint,omitempty"`
	Port           *PortUsers     `cbor:"501,keyasint,omitempty"`
}

// Drop counts a probe's packets that one host dropped for one reason.
type Drop struct {
	// Inbound is true at the host that the packet was going to, and false at the one that it came from.
	Inbound bool `cbor:"1,keyasint,omitempty"`
	// Reply says that these were answers, not the probe's own packets.
	Reply  bool   `cbor:"2,keyasint,omitempty"`
	Reason string `cbor:"3,keyasint"`
	Count  uint32 `cbor:"4,keyasint"`
}

// Errors of a Call.
var (
	ErrNotRunning  = errors.New("the VM is not running")
	ErrBusy        = errors.New("the host is busy with other questions about flows")
	ErrUnsupported = errors.New("this kind of VM does not support the request")
)
