package policy

import (
	"encoding/binary"
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// OpKind says what an Op does. The numbers are stored and sent, and never change.
type OpKind uint8

// The kinds of Op.
const (
	opVersion  OpKind = 1 // sets the version of the ops that follow
	PutVM      OpKind = 2 // binds VM.Addr to VM, in place of whatever it was
	DeleteVM   OpKind = 3 // ends the binding of VM.Addr
	AddRule    OpKind = 4
	RemoveRule OpKind = 5
	opFloating OpKind = 6 // sets VM.Floating for the PutVM that follows
	// ClearIngress removes all of Group's ingress rules from one host's copy. No change is made of it.
	ClearIngress OpKind = 7
	opSecond     OpKind = 8 // sets VM.Second for the PutVM that follows
	AddBlock     OpKind = 9
	RemoveBlock  OpKind = 10
	// Renamed says that the VM with VM.ID and VM.Addr, or else Group, has a new name. With neither it is a QuarantineNotice.
	// No table keeps names, so only package names heeds it.
	Renamed OpKind = 11
	opName  OpKind = 12 // sets Name for the op that follows
	// AddEntries and RemoveEntries edit the address list that Group stands for.
	AddEntries    OpKind = 13
	RemoveEntries OpKind = 14
	// AddDomain and RemoveDomain say that Group stands for the pattern with Digest, from its first rule to its last.
	AddDomain    OpKind = 15
	RemoveDomain OpKind = 16
	// AddRange and RemoveRange give the tenant the range in Rule.CIDR, and take it away. RangeOp makes them.
	AddRange    OpKind = 17
	RemoveRange OpKind = 18
	lastKind           = RemoveRange
)

// Op is one edit of a tenant's facts.
type Op struct {
	Kind  OpKind
	VM    VM       // for PutVM; DeleteVM reads only VM.Addr
	Group id.Group // for the ops of rules, lists and domains
	Rule  Rule     // for AddBlock and RemoveBlock, what Block.Rule gives
	// Expires is the deadline that an AddRule gives its rule, even one that the group has already.
	Expires Time
	// Name is for a Renamed, and for the PutVM of a new VM.
	Name NewName
	// Entries are for AddEntries and RemoveEntries.
	Entries Networks
	// Digest is for AddDomain and RemoveDomain.
	Digest domain.Digest
}

// A NewName lets a host that knows a name follow it with no question to a controller.
type NewName struct {
	// Text is in lower case.
	Text []byte
	// Quarantined says that the whole tenant is.
	Quarantined bool
}

// deletesGroup reports whether a Renamed leaves a group with no name.
func (op *Op) deletesGroup() bool { return op.Group != 0 && len(op.Name.Text) == 0 }

// QuarantineNotice tells hosts that the whole tenant has entered or left quarantine, in which its groups' names give no member.
func QuarantineNotice(entered bool) Op { return Op{Kind: Renamed, Name: NewName{Quarantined: entered}} }

// TellsOfQuarantine reads a QuarantineNotice.
func (op *Op) TellsOfQuarantine() (entered, tells bool) {
	return op.Name.Quarantined, op.Kind == Renamed && op.VM.Addr == 0 && op.Group == 0
}

// ErrMalformed reports bytes that no encoder of this package wrote.
var ErrMalformed = errors.New("malformed policy data")

// The sizes of encoded ops, kind included. A PutVM is followed by four bytes for each group, an opName by its text, and an op of a list by its entries.
const (
	versionSize  = 9
	putVMSize    = 18
	deleteVMSize = 5
	floatingSize = 5
	secondSize   = 5
	ruleSize     = 16
	clearSize    = 5
	blockSize    = 12
	deadlineSize = 8
	renamedSize  = 17
	nameSize     = 5
	entriesSize  = 9
	domainSize   = 5 + len(domain.Digest{})
)

// Where some fields begin, from the op's kind.
const putVMHostAt, ruleDirectionAt = 13, 5

// timedRule is set in the direction of an AddRule that ends with a deadline.
const timedRule = 0x80

// groupPeer stands in a rule's prefix length when its peer is a group.
const groupPeer = 255

var le = binary.LittleEndian

// AppendChange encodes the ops of one version. Encodings can be concatenated in the order of their versions.
func AppendChange(b []byte, v id.Version, ops ...Op) []byte {
	b = le.AppendUint64(append(b, byte(opVersion)), uint64(v))
	for i := range ops {
		b = AppendOp(b, &ops[i])
	}
	return b
}

// AppendOp adds an op to the change that b ends with.
func AppendOp(b []byte, op *Op) []byte {
	if n := &op.Name; len(n.Text) > 0 || n.Quarantined {
		b = le.AppendUint16(append(b, byte(opName)), bit(n.Quarantined))
		b = append(le.AppendUint16(b, uint16(len(n.Text))), n.Text...)
	}
	if op.Kind == PutVM && op.VM.Floating != 0 {
		b = le.AppendUint32(append(b, byte(opFloating)), uint32(op.VM.Floating))
	}
	if op.Kind == PutVM && op.VM.Second != 0 {
		b = le.AppendUint32(append(b, byte(opSecond)), uint32(op.VM.Second))
	}
	b = append(b, byte(op.Kind))
	switch op.Kind {
	case PutVM:
		b = le.AppendUint32(b, uint32(op.VM.Addr))
		b = le.AppendUint64(b, uint64(op.VM.ID))
		b = le.AppendUint32(b, uint32(op.VM.Host))
		b = append(b, byte(len(op.VM.Groups)))
		for _, g := range op.VM.Groups {
			b = le.AppendUint32(b, uint32(g))
		}
	case DeleteVM:
		b = le.AppendUint32(b, uint32(op.VM.Addr))
	case ClearIngress:
		b = le.AppendUint32(b, uint32(op.Group))
	case Renamed:
		b = le.AppendUint32(le.AppendUint32(b, uint32(op.VM.Addr)), uint32(op.Group))
		b = le.AppendUint64(b, uint64(op.VM.ID))
	case AddBlock, RemoveBlock, AddRange, RemoveRange:
		b = appendRule(b, &op.Rule)
	case AddEntries, RemoveEntries:
		b = append(le.AppendUint32(le.AppendUint32(b, uint32(op.Group)), uint32(op.Entries.Len())), op.Entries...)
	case AddDomain, RemoveDomain:
		b = append(le.AppendUint32(b, uint32(op.Group)), op.Digest[:]...)
	default:
		b = appendRule(le.AppendUint32(b, uint32(op.Group)), &op.Rule)
		if op.Kind == AddRule && op.Expires != 0 {
			b[len(b)-ruleSize+ruleDirectionAt] |= timedRule
			b = le.AppendUint64(b, uint64(op.Expires))
		}
	}
	return b
}

func bit(set bool) uint16 {
	if set {
		return 1
	}
	return 0
}

func appendRule(b []byte, rule *Rule) []byte {
	r := packRule(rule)
	b = append(b, byte(r.direction), byte(r.proto), r.bits)
	return le.AppendUint32(le.AppendUint16(le.AppendUint16(b, r.lo), r.hi), r.peer)
}

func decodeRule(b []byte) Rule {
	r := packedRule{direction: Direction(b[0] &^ timedRule), proto: Proto(b[1]), bits: b[2], lo: le.Uint16(b[3:]), hi: le.Uint16(b[5:]), peer: le.Uint32(b[7:])}
	return r.unpack()
}

// opSize is the length of the first op in b, or zero if it is malformed.
func opSize(b []byte) int {
	n := 0
	switch OpKind(b[0]) {
	case opVersion:
		n = versionSize
	case PutVM:
		if n = putVMSize; len(b) >= n {
			n += 4 * int(b[n-1])
		}
	case DeleteVM:
		n = deleteVMSize
	case opFloating:
		n = floatingSize
	case opSecond:
		n = secondSize
	case AddRule, RemoveRule:
		n = ruleSize
		if len(b) >= n && b[ruleDirectionAt]&timedRule != 0 {
			n += deadlineSize
		}
	case AddBlock, RemoveBlock, AddRange, RemoveRange:
		n = blockSize
	case ClearIngress:
		n = clearSize
	case Renamed:
		n = renamedSize
	case AddDomain, RemoveDomain:
		n = domainSize
	case opName:
		if n = nameSize; len(b) >= n {
			n += int(le.Uint16(b[n-2:]))
		}
	case AddEntries, RemoveEntries:
		if n = entriesSize; len(b) >= n {
			n += networkSize * int(le.Uint32(b[n-4:]))
		}
	}
	if n > len(b) {
		return 0
	}
	return n
}

// opCounts counts encoded ops by kind.
type opCounts [lastKind + 1]int

// countOps checks them too.
func countOps(b []byte) (counts opCounts, err error) {
	for len(b) > 0 {
		n := opSize(b)
		if n == 0 {
			return counts, ErrMalformed
		}
		counts[b[0]]++
		b = b[n:]
	}
	return counts, nil
}

// CheckOps returns ErrMalformed unless a Decoder would read all of the bytes.
func CheckOps(b []byte) error {
	_, err := countOps(b)
	return err
}

// Decoder reads encoded ops one at a time, reusing its memory.
type Decoder struct {
	Version id.Version
	Op      Op // valid, with its Groups, until the next call of Next
	rest    []byte
}

// Reset starts on new bytes.
func (d *Decoder) Reset(b []byte) { d.rest, d.Version = b, 0 }

// Next reads the next op. It returns false at the end, and at the first malformed op.
func (d *Decoder) Next() bool {
	var floating Addr
	var second id.Host
	var name NewName
	for len(d.rest) > 0 {
		n := opSize(d.rest)
		if n == 0 {
			break
		}
		kind, b := OpKind(d.rest[0]), d.rest[1:n]
		d.rest = d.rest[n:]
		switch kind {
		case opVersion:
			d.Version = id.Version(le.Uint64(b))
		case opFloating:
			floating = Addr(le.Uint32(b))
		case opSecond:
			second = id.Host(le.Uint32(b))
		case opName:
			name = NewName{b[nameSize-1:], le.Uint16(b) != 0}
		default:
			d.Op.Kind, d.Op.Name = kind, name
			d.Op.decode(b)
			d.Op.VM.Floating, d.Op.VM.Second = floating, second
			return true
		}
	}
	d.rest = nil
	return false
}

func (op *Op) decode(b []byte) {
	op.Expires, op.Entries, op.Digest = 0, nil, domain.Digest{}
	switch op.Kind {
	case PutVM:
		op.VM = VM{Addr: Addr(le.Uint32(b)), ID: id.VM(le.Uint64(b[4:])), Host: id.Host(le.Uint32(b[12:])), Groups: op.VM.Groups[:0]}
		for b = b[putVMSize-1:]; len(b) > 0; b = b[4:] {
			op.VM.Groups = append(op.VM.Groups, id.Group(le.Uint32(b)))
		}
	case DeleteVM:
		op.VM = VM{Addr: Addr(le.Uint32(b)), Groups: op.VM.Groups[:0]}
	case ClearIngress:
		op.Group, op.Rule = id.Group(le.Uint32(b)), Rule{}
	case Renamed:
		op.VM, op.Group = VM{Addr: Addr(le.Uint32(b)), Groups: op.VM.Groups[:0]}, id.Group(le.Uint32(b[4:]))
		op.VM.ID = id.VM(le.Uint64(b[8:]))
	case AddBlock, RemoveBlock, AddRange, RemoveRange:
		op.Group, op.Rule = 0, decodeRule(b)
	case AddEntries, RemoveEntries:
		op.Group, op.Rule, op.Entries = id.Group(le.Uint32(b)), Rule{}, Networks(b[entriesSize-1:len(b):len(b)])
	case AddDomain, RemoveDomain:
		op.Group, op.Rule, op.Digest = id.Group(le.Uint32(b)), Rule{}, domain.Digest(b[4:])
	default:
		op.Group, op.Rule = id.Group(le.Uint32(b)), decodeRule(b[ruleDirectionAt-1:])
		if deadline := b[ruleSize-1:]; len(deadline) > 0 {
			op.Expires = Time(le.Uint64(deadline))
		}
	}
}
