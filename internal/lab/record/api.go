package record

import (
	"fmt"
	"time"
)

// Outcome is what the client learned of a change.
type Outcome uint8

const (
	// Unknown means that no reply settled it: the change may apply at any time
	// after Sent, or never. It weakens the checks of the facts that it names, so
	// a client should retry under one idempotency key until it knows.
	Unknown Outcome = iota
	// Refused means that it surely did not apply.
	Refused
	// Committed means that it has a Version but was never confirmed.
	Committed
	// Enforced means that it has a Version and was confirmed.
	Enforced
	// Initial means that it was enforced before every other entry of the record
	// began. It needs no Version and no times.
	Initial
)

// Change is one atomic write on one tenant, with all its retries.
type Change struct {
	Tenant  Tenant
	Outcome Outcome
	// Overloaded says that it was Refused with a 429.
	Overloaded bool
	// Expiry says that the controllers made it by themselves, to remove what had run out of time.
	Expiry  bool
	Version Version
	// Sent is stamped before the first try. Answered is stamped after the first
	// reply that gave the Version or refused, and Confirmed after the one that
	// said "enforced". They are equal if one reply did both.
	Due, Sent, Answered, Confirmed Time
	// Detour is the time that the client spent on tries at controllers that were under a fault.
	Detour time.Duration
	Edits  []Edit
}

// Op is the kind of an edit. Rules and members are sets: to add what is there,
// or to remove what is not, changes nothing. Groups need no creation.
type Op uint8

// The comment on each op names the fields of Edit that it uses.
const (
	AddRule      Op = iota + 1 // Group, Rule
	RemoveRule                 // Group, Rule
	AddMember                  // Group, VM
	RemoveMember               // Group, VM
	CreateVM                   // VM, and the Addr and Host of the reply
	DeleteVM                   // VM; it ends the VM's memberships too
	MoveVM                     // VM, Host
	// These three are only for changes whose outcome is known.
	Quarantine // VM, or zero for the whole tenant
	Lift       // the same
	Float      // Addr goes to VM, or with zero to none
	// So are these two, which are the steps of a live move.
	BindSecond // Host becomes the second of VM, or with zero it has none
	SwapHosts  // the second host of VM becomes its first
)

// Blocks is the group whose rules are a tenant's blocks. Every VM is in it, and what it matches is denied.
const Blocks Group = 1 << 62

// Edit is one part of a change.
type Edit struct {
	Op    Op
	Addr  Addr
	Host  Host
	VM    VM
	Group Group
	Rule  Rule
}

// Opens reports whether an edit of a rule or a block is of the kind that gives access.
func (e *Edit) Opens() bool { return (e.Op == AddRule) != e.Group.Denies() }

// String describes the edit for a report.
func (e Edit) String() string {
	if e.Group == Blocks {
		return fmt.Sprintf("%s [%v]", map[Op]string{AddRule: "block", RemoveRule: "unblock"}[e.Op], e.Rule)
	}
	if e.Group == Ranges {
		return fmt.Sprintf("%s range %v", map[Op]string{AddRule: "add", RemoveRule: "remove"}[e.Op], e.Rule.CIDR)
	}
	if e.Group.IsList() {
		return fmt.Sprintf("%s %v in list %d", map[Op]string{AddRule: "put", RemoveRule: "end"}[e.Op], e.Rule.CIDR, e.Group&^Lists)
	}
	switch e.Op {
	case AddRule:
		return fmt.Sprintf("add rule [%v] to group %d", e.Rule, e.Group)
	case RemoveRule:
		return fmt.Sprintf("remove rule [%v] from group %d", e.Rule, e.Group)
	case AddMember:
		return fmt.Sprintf("add VM %d to group %d", e.VM, e.Group)
	case RemoveMember:
		return fmt.Sprintf("remove VM %d from group %d", e.VM, e.Group)
	case CreateVM:
		return fmt.Sprintf("create VM %d at %v on host %d", e.VM, e.Addr, e.Host)
	case DeleteVM:
		return fmt.Sprintf("delete VM %d", e.VM)
	case MoveVM:
		return fmt.Sprintf("move VM %d to host %d", e.VM, e.Host)
	case BindSecond:
		return fmt.Sprintf("give VM %d the second host %d", e.VM, e.Host)
	case SwapHosts:
		return fmt.Sprintf("swap the hosts of VM %d", e.VM)
	case Quarantine:
		return fmt.Sprintf("quarantine VM %d", e.VM)
	case Lift:
		return fmt.Sprintf("lift the quarantine of VM %d", e.VM)
	case Float:
		return fmt.Sprintf("attach %v to VM %d", e.Addr, e.VM)
	}
	return fmt.Sprintf("op %d", e.Op)
}

// Rule is a rule's content, which is also its identity inside a group.
type Rule struct {
	Egress bool
	// Both is for a block that has no one direction.
	Both bool
	// Proto is AnyProto or an IP protocol number.
	Proto Proto
	// Low and High bound the responder's port, or the ICMP type, inclusively.
	// AnyProto ignores them.
	Low, High uint16
	// The peer is PeerGroup, or CIDR if that is zero.
	CIDR      Prefix
	PeerGroup Group
	// Expires, unless zero, is when it is to end, and Life how long that was from its request. They are no part of its identity.
	Expires Time
	Life    time.Duration
}

// String describes the rule for a report.
func (r Rule) String() string {
	way, peer := "in from", r.CIDR.String()
	if r.Egress {
		way = "out to"
	}
	if r.Both {
		way = "with"
	}
	if r.PeerGroup.IsDomain() {
		peer = "dns:" + Name(r.PeerGroup).String()
	} else if r.PeerGroup != 0 {
		peer = fmt.Sprint("group ", r.PeerGroup)
	}
	return fmt.Sprintf("%v/%d-%d %s %s", r.Proto, r.Low, r.High, way, peer)
}

// Read is one successful API read of a group's rules or of a VM. Exactly one of
// Group and VM is set.
type Read struct {
	Tenant         Tenant
	Sent, Answered Time
	Group          Group
	VM             VM
	// Facts is what the reply held: an AddRule for each rule of the group, or a
	// CreateVM and an AddMember for each group of the VM. It is empty if the
	// object was not found.
	Facts []Edit
}
