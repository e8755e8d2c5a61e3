package wire

import (
	"encoding/binary"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// These are the paths of a replica's HTTPS service to hosts. Each takes a POST. Bodies are CBOR, and
// the client's certificate says which host asks.
const (
	KeysPath   = "/3/keys"   // nothing, for EpochKeys
	CallsPath  = "/3/calls"  // nothing, for a list of Call
	ResultPath = "/3/result" // a Result, for nothing
	NamePath   = "/3/name"   // a names.Question, for a names.Answer
	SignPath   = "/3/sign"   // a signing.Request, for a signing.Answer
)

// MaxPulls is how many an agent keeps open.
const MaxPulls = 10

// Pull asks for what a host lacks. Every answer has an update from Head, and the other fields ask for more.
type Pull struct {
	Token id.Token `cbor:"1,keyasint"`
	// Epoch and Head are what an update can continue from. Epoch is zero if the host needs a reset.
	Epoch id.Epoch   `cbor:"2,keyasint,omitempty"`
	Head  id.Version `cbor:"3,keyasint,omitempty"`
	Start Start      `cbor:"4,keyasint,omitzero"` // as in an Ack
	// Tenants asks for each one's changes after its head, or for its snapshot if that head is zero.
	// A tenant whose answer is large is left out, unless it is the only one, or the pull is Cold and asks for its changes.
	Tenants policy.Lags `cbor:"5,keyasint,omitempty"`
	// Stride is about how many bytes of one tenant's changes the host can apply at once.
	Stride int `cbor:"6,keyasint,omitempty"`
	// VMs asks for an amendment of any size to the host's assignment, which is that of VMsAt. If that is zero, the host has none.
	VMs   bool       `cbor:"7,keyasint,omitempty"`
	VMsAt id.Version `cbor:"8,keyasint,omitempty"`
	// Directory asks for the entries of all hosts.
	Directory bool `cbor:"9,keyasint,omitempty"`
	// Cold says that the host has no lease, and has asked for none in its session. No traffic and no barrier waits for it, so other hosts go first.
	Cold bool `cbor:"11,keyasint,omitempty"`
}

// Pulled is all as of Update.To, which is at least what was committed when the host asked.
type Pulled struct {
	Epoch id.Epoch `cbor:"1,keyasint"`
	// Reset says that this replaces all that the host holds. The update then has only its To, its profile and its VMs.
	Reset   bool      `cbor:"3,keyasint,omitempty"`
	Update  Update    `cbor:"4,keyasint"`           // always with a profile
	Tenants []Catchup `cbor:"5,keyasint,omitempty"` // in order
	// Directory has the entries of all hosts as of some version, and DirectorySince those after it.
	Directory, DirectorySince []byte `cbor:"-"`
	// NewDirectory says that they replace the host's, as with a reset, because the update cannot continue from those.
	NewDirectory bool `cbor:"6,keyasint,omitempty"`
	// RestoredAgo goes with Profile.Restoring. At least so long has passed since the restore.
	RestoredAgo time.Duration `cbor:"60,keyasint,omitempty"`
}

// bulk lists the fields that travel after the CBOR, as they are. A replica sends most of them to many hosts from one copy.
func (p *Pulled) bulk() []*[]byte {
	fields := []*[]byte{&p.Directory, &p.DirectorySince, &p.Update.Directory, &p.Update.Edits, &p.Update.Amendment}
	for i := range p.Tenants {
		t := &p.Tenants[i]
		fields = append(fields, &t.Snapshot, &t.Ingress, &t.Segment, &t.Common, &t.Local)
	}
	return fields
}

// Encode returns the answer as chunks to send one after another. The large ones are p's own fields, and not copies.
func (p *Pulled) Encode() [][]byte {
	chunks := [][]byte{appendBytes(nil, Marshal(p))}
	for _, field := range p.bulk() {
		chunks[0] = binary.AppendUvarint(chunks[0], uint64(len(*field)))
		if len(*field) > 0 {
			chunks = append(chunks, *field)
		}
	}
	return chunks
}

// Decode reads all the chunks of Encode, which the answer goes on pointing into.
func (p *Pulled) Decode(b []byte) error {
	r := reader{rest: b}
	if err := Unmarshal(r.bytes(), p); err != nil {
		return err
	}
	fields := p.bulk()
	sizes := make([]uint64, len(fields))
	for i := range sizes {
		sizes[i] = r.varint()
	}
	for i, field := range fields {
		*field = r.take(sizes[i])
	}
	r.bad = r.bad || p.Update.Profile == nil
	return r.err()
}

// EpochKeys are all that a host gets over TLS before it can use datagrams.
type EpochKeys struct {
	Epoch id.Epoch `cbor:"1,keyasint"`
	Keys  Keys     `cbor:"2,keyasint"`
}

// Keys are a host's own.
type Keys struct {
	Link    Key `cbor:"1,keyasint"`
	Witness Key `cbor:"2,keyasint"`
}

// Catchup brings one tenant of a host up to a version.
type Catchup struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	// From is the head that the changes continue from. If it is zero, they continue Snapshot, which replaces what the host has.
	From id.Version `cbor:"2,keyasint,omitempty"`
	// To is short of the update's if the changes did not fit the host's stride.
	To    id.Version `cbor:"3,keyasint"`
	Floor id.Version `cbor:"4,keyasint,omitempty"`
	// RenamedAt goes with Snapshot, which has no trace of a rename. It is that of rollout.Naming.
	RenamedAt id.Version `cbor:"5,keyasint,omitempty"`
	// Attached goes with Snapshot too, which has no trace of a detachment below its floor.
	Attached policy.Attached `cbor:"6,keyasint,omitempty"`
	// Snapshot and Ingress are the host's parts of a policy.Image. Common has the changes that all of the tenant's hosts are sent, and Local those for this host alone.
	Snapshot, Ingress, Common, Local []byte `cbor:"-"`
	// Segment has the common changes that come before Common, if a rack is to share them. It may begin before From.
	Segment []byte `cbor:"-"`
}

// Size is about how many bytes it takes.
func (c *Catchup) Size() int {
	return len(c.Snapshot) + len(c.Ingress) + len(c.Segment) + len(c.Common) + len(c.Local)
}

// CallID ties a Result to its Call.
type CallID uint64

// Call carries an API client's request to a VM's driver.
type Call struct {
	ID   CallID  `cbor:"1,keyasint"`
	Call vm.Call `cbor:"2,keyasint"`
}

// Result is what became of a Call.
type Result struct {
	ID     CallID    `cbor:"1,keyasint"`
	Answer vm.Answer `cbor:"2,keyasint"`
	Error  string    `cbor:"3,keyasint,omitempty"`
}
