package layout

import (
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The ports map leads from a VM's id, above AnswersKey, to the slot of its answers. They are a hash map by flow.AnswerKey, made at its first lookup.
const AnswersKey = 3 << id.VMBits

// Answer is the rest of a flow.Answer. The program reads only Until.
type Answer struct {
	Until policy.Moment
	Len   uint8
	Name  [flow.ShownLength]byte
}

// Digest is a domain.Digest, as the program compares it.
type Digest [len(domain.Digest{}) / 4]uint32

// Domain is the fact of a domain.
type Domain struct {
	Record
	// To is the version that ends it. No rule has it from then on, so only the store reads that.
	To     id.Version
	Digest Digest
}

// DomainKind is set among a tenant's kinds of entry once it has had a domain.
const DomainKind = 1 << 30
