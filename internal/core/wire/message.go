// Package wire is the protocol between agents and controllers: CBOR messages in frames on mutual TLS.
//
// An agent opens with a Hello. The replica answers with Updates, each of which
// waits for the Ack of the one before, so a slow host gets one merged update and never a queue.
// Answers to Join and Renew travel inside updates, and so never overtake the policy that they rely on.
package wire

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Protocol is the version of this protocol. New optional fields do not change it.
const Protocol = 1

// Nonce ties an answer to its request. It is never zero.
type Nonce uint64

// Up is a message from an agent. One field is set. The certificate says which host sent it.
type Up struct {
	Hello *Hello `cbor:"1,keyasint,omitempty"`
	// Ack is the Seq of an update that the filter now holds.
	Ack     uint64      `cbor:"2,keyasint,omitempty"`
	Join    *Join       `cbor:"3,keyasint,omitempty"`
	Renew   *Renew      `cbor:"4,keyasint,omitempty"`
	Reports []vm.Status `cbor:"5,keyasint,omitempty"`
	Answer  *Answer     `cbor:"6,keyasint,omitempty"`
	// Prepared answers a Chunk's Prepare.
	Prepared id.Tenant `cbor:"7,keyasint,omitempty"`
}

// Down is a message from a controller. One field is set.
type Down struct {
	Update *Update `cbor:"1,keyasint,omitempty"`
	// Refusal says why the controller is closing the link.
	Refusal string `cbor:"2,keyasint,omitempty"`
	Call    *Call  `cbor:"3,keyasint,omitempty"`
	// Move asks the agent to go to this less busy controller.
	Move string `cbor:"4,keyasint,omitempty"`
	// Forward asks the agent to send these from its witness socket.
	Forward []Datagram `cbor:"5,keyasint,omitempty"`
}

// Datagram is a controller's message to a host that it has no connection with.
type Datagram struct {
	To   policy.Endpoint `cbor:"1,keyasint"`
	Data []byte          `cbor:"2,keyasint"`
}

// Hello says what the host's filter holds.
type Hello struct {
	Protocol int      `cbor:"1,keyasint"`
	Token    id.Token `cbor:"2,keyasint"`
	// Epoch, Head and Tenants are what updates can continue from. Epoch is zero if the agent needs a Reset.
	Epoch   id.Epoch        `cbor:"3,keyasint,omitempty"`
	Head    id.Version      `cbor:"4,keyasint,omitempty"`
	Tenants []id.Tenant     `cbor:"5,keyasint,omitempty"`
	Tunnel  policy.Endpoint `cbor:"6,keyasint,omitzero"`
	Witness policy.Endpoint `cbor:"7,keyasint,omitzero"`
	// Prepares says that the filter takes long to load a large tenant, and can do so beside other updates.
	Prepares bool `cbor:"8,keyasint,omitempty"`
	// Heeds says that the agent answers a summons. Those of release 0.1.0 do not.
	Heeds bool `cbor:"9,keyasint,omitempty"`
}

// Join asks for a session, unless the host has had one since After.
type Join struct {
	After id.Session `cbor:"1,keyasint,omitempty"`
}

// Renew asks whether the session is still unfenced.
type Renew struct {
	Session id.Session `cbor:"1,keyasint"`
	Nonce   Nonce      `cbor:"2,keyasint"`
}

// Update takes a host from one version to another. Its pointer fields are nil if unchanged.
type Update struct {
	// Seq counts the updates of one link, from 1.
	Seq uint64 `cbor:"1,keyasint"`
	// To is zero in an update that only carries Chunks ahead of a Reset.
	From id.Version `cbor:"2,keyasint,omitempty"`
	To   id.Version `cbor:"3,keyasint,omitempty"`
	// Edits is written by AppendEdit. The edit of a tenant that has had Chunks continues them, and ends its loading.
	Edits []byte `cbor:"4,keyasint,omitempty"`
	// Renewed grants that Renew, once the filter holds To.
	Renewed Nonce `cbor:"5,keyasint,omitempty"`

	// Reset, unless zero, is the epoch of an update that replaces all that the host holds.
	Reset  id.Epoch `cbor:"6,keyasint,omitempty"`
	Chunks []Chunk  `cbor:"7,keyasint,omitempty"`
	// Loading are the host's tenants that it does not hold yet at To.
	Loading []id.Tenant `cbor:"8,keyasint,omitempty"`
	Drops   []id.Tenant `cbor:"9,keyasint,omitempty"`

	// Directory is written by AppendEntry.
	Directory   []byte          `cbor:"10,keyasint,omitempty"`
	Network     *policy.Network `cbor:"11,keyasint,omitempty"`
	Standing    *Standing       `cbor:"12,keyasint,omitempty"`
	Panel       *Panel          `cbor:"13,keyasint,omitempty"`
	VMs         *[]vm.Spec      `cbor:"14,keyasint,omitempty"`
	Controllers []string        `cbor:"15,keyasint,omitempty"`
}

// Chunk is a piece of a tenant's snapshot. Pieces keep a large tenant from holding up the others.
type Chunk struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	// Size is that of the whole snapshot. A chunk at Offset zero starts it afresh.
	Size   int    `cbor:"2,keyasint,omitempty"`
	Offset int    `cbor:"3,keyasint,omitempty"`
	Data   []byte `cbor:"4,keyasint,omitempty"`
	// Prepare marks the last chunk of a tenant that goes on loading until the agent says Prepared.
	Prepare bool `cbor:"5,keyasint,omitempty"`
}

// Standing is where the host's filter stands with the controllers.
type Standing struct {
	// Session is the unfenced session of the filter's token, or zero if the agent must join.
	Session id.Session    `cbor:"1,keyasint,omitempty"`
	Lease   time.Duration `cbor:"2,keyasint,omitempty"`
	// Latest is the host's latest session, of any token.
	Latest id.Session `cbor:"3,keyasint,omitempty"`
	// Key is what the host checks requests with when it is a witness.
	Key Key `cbor:"4,keyasint"`
}

// Key authenticates messages between hosts.
type Key [32]byte

// Panel is the witnesses as one host asks them.
type Panel struct {
	ID    id.Version `cbor:"1,keyasint,omitempty"`
	Seats []Seat     `cbor:"2,keyasint,omitempty"`
}

// Seat is a witness, and the key that only it and the asking host have.
type Seat struct {
	Host id.Host         `cbor:"1,keyasint"`
	Addr policy.Endpoint `cbor:"2,keyasint"`
	Key  Key             `cbor:"3,keyasint"`
}

// Call carries an API client's request to a VM's driver.
type Call struct {
	Nonce Nonce   `cbor:"1,keyasint"`
	Call  vm.Call `cbor:"2,keyasint"`
}

// Answer is the result of a Call.
type Answer struct {
	Nonce  Nonce     `cbor:"1,keyasint"`
	Answer vm.Answer `cbor:"2,keyasint"`
	Error  string    `cbor:"3,keyasint,omitempty"`
}
