package state

import (
	"crypto/sha256"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A stored *VM, *Group, *Token, *Image or *Controller is never written to: an
// edit replaces it. Snapshots rely on that, and readers may keep one after they
// have let go of the lock. Tenants, hosts and pools are handed out as copies.

// Time is a wall-clock reading in Unix milliseconds. Zero means none.
type Time int64

// TimeOf converts a clock reading.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// Time converts back, in UTC.
func (t Time) Time() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t)).UTC()
}

// Size is an amount of CPU and memory.
type Size struct {
	CPUs      int `cbor:"1,keyasint,omitempty"`
	MemoryMiB int `cbor:"2,keyasint,omitempty"`
}

func (a Size) plus(b Size) Size   { return Size{a.CPUs + b.CPUs, a.MemoryMiB + b.MemoryMiB} }
func (a Size) minus(b Size) Size  { return Size{a.CPUs - b.CPUs, a.MemoryMiB - b.MemoryMiB} }
func (a Size) within(b Size) bool { return a.CPUs <= b.CPUs && a.MemoryMiB <= b.MemoryMiB }

// Quotas bound what one tenant may hold. Zero means none allowed.
type Quotas struct {
	VMs             int `cbor:"1,keyasint"`
	CPUs            int `cbor:"2,keyasint"`
	MemoryMiB       int `cbor:"3,keyasint"`
	Groups          int `cbor:"4,keyasint"`
	Rules           int `cbor:"5,keyasint"` // in all its groups together
	RulesPerGroup   int `cbor:"6,keyasint"` // each way
	GroupsPerVM     int `cbor:"7,keyasint"`
	MembersPerGroup int `cbor:"8,keyasint"`
	// These are nil for the default, which is how tenants of earlier releases get that.
	Floating *int `cbor:"9,keyasint,omitzero"`
	TextMiB  *int `cbor:"10,keyasint,omitzero"`
}

// Usage is what a tenant holds.
type Usage struct {
	VMs, Groups, Rules, Floating int
	Size
	// TextBytes are those of its VMs' labels, SSH keys and user data, which every controller holds in memory.
	TextBytes int
}

// TextMiB rounds up.
func (u Usage) TextMiB() int { return (u.TextBytes + 1<<20 - 1) >> 20 }

// Tenant owns VMs and groups.
type Tenant struct {
	ID           id.Tenant `cbor:"1,keyasint"`
	Name         string    `cbor:"2,keyasint"`
	Created      Time      `cbor:"3,keyasint"`
	Quotas       Quotas    `cbor:"4,keyasint"`
	DefaultGroup id.Group  `cbor:"5,keyasint"`
	// PolicyVersion is that of the last change to a group, a rule or a membership, and GroupsVersion to a group or a rule.
	// See revision.GroupsVersion for what they were before it.
	GroupsVersion id.Version   `cbor:"80,keyasint,omitempty"`
	PolicyVersion id.Version   `cbor:"6,keyasint"`
	Quarantines   []Quarantine `cbor:"7,keyasint,omitempty"`
	// Lifted is the version that last ended its quarantines, and so gave hosts its rules back.
	Lifted id.Version `cbor:"60,keyasint,omitempty"`
	Usage  Usage      `cbor:"-"`
}

// Group is a security group. Membership is recorded on the VMs.
type Group struct {
	ID          id.Group   `cbor:"1,keyasint"`
	Tenant      id.Tenant  `cbor:"2,keyasint"`
	Name        string     `cbor:"3,keyasint"`
	Description string     `cbor:"4,keyasint,omitempty"`
	Created     Time       `cbor:"5,keyasint"`
	Version     id.Version `cbor:"6,keyasint"` // of the last change to this record
	// Rules are distinct, and in the order of policy.Rule.Compare.
	Rules []policy.Rule `cbor:"7,keyasint,omitempty"`
	// RuleDescriptions are of some of Rules, in the same order.
	RuleDescriptions []RuleDescription `cbor:"-"`
	// RulesOwner is the mark of the program that manages the rules. Only that program reads it.
	RulesOwner string `cbor:"110,keyasint,omitempty"`
}

// VM is a virtual machine. State.Status says how it is doing.
type VM struct {
	ID       id.VM             `cbor:"1,keyasint"`
	Tenant   id.Tenant         `cbor:"2,keyasint"`
	Name     string            `cbor:"3,keyasint"`
	Created  Time              `cbor:"4,keyasint"`
	Version  id.Version        `cbor:"5,keyasint"` // of the last edit; reports do not count
	Addr     policy.Addr       `cbor:"6,keyasint"`
	Host     id.Host           `cbor:"7,keyasint"`
	Groups   []id.Group        `cbor:"8,keyasint,omitempty"` // ascending
	Size     Size              `cbor:"9,keyasint"`
	Labels   map[string]string `cbor:"10,keyasint,omitempty"`
	Image    string            `cbor:"11,keyasint,omitempty"`
	SSHKeys  []string          `cbor:"12,keyasint,omitempty"`
	UserData string            `cbor:"13,keyasint,omitempty"`
	Stopped  bool              `cbor:"14,keyasint,omitempty"` // what its owner wants
	// Boot grows with every start, stop, reboot and move, and so outdates earlier reports.
	Boot uint32 `cbor:"15,keyasint"`
	// Placed is the version that put it on Host. Its network opens when that is enforced.
	Placed id.Version `cbor:"16,keyasint"`
	Pinned bool       `cbor:"17,keyasint,omitempty"` // an operator chose Host
	HasRun bool       `cbor:"18,keyasint,omitempty"` // on Host, or has been claimed by it, so its disk is there
	// Reported and Reason are Host's last word on this Boot.
	Reported vm.Phase `cbor:"19,keyasint,omitempty"`
	Reason   string   `cbor:"20,keyasint,omitempty"`

	Floating    policy.Addr  `cbor:"21,keyasint,omitempty"`
	Quarantines []Quarantine `cbor:"22,keyasint,omitempty"`

	// Serial is that of its Disk. It is random, so that no other history of the log repeats it.
	Serial uint64 `cbor:"70,keyasint,omitempty"`
	// Unclaimed says that it cannot have run on Host, whose agent first claims it in the log.
	Unclaimed bool `cbor:"71,keyasint,omitempty"`
	// Restored says that Boot has not changed since a restore.
	Restored bool `cbor:"72,keyasint,omitempty"`
	// DiskRestored says that Placed has not changed since a restore.
	DiskRestored bool `cbor:"500,keyasint,omitempty"`
	// LastCrash is the last earlier Boot of a guest that ended with its crash in the log.
	LastCrash uint32 `cbor:"501,keyasint,omitempty"`
	// Heard is of the last report that was applied.
	Heard Sent `cbor:"73,keyasint,omitzero"`
	// Asked lets a client that has only a version wait for the VM.
	Asked Asked `cbor:"60,keyasint,omitzero"`
}

func (v *VM) textBytes() int {
	n := len(v.UserData)
	for _, key := range v.SSHKeys {
		n += len(key)
	}
	for key, value := range v.Labels {
		n += len(key) + len(value)
	}
	return n
}

// Status is how a VM is doing, as its owner sees it.
type Status string

// The statuses of a VM.
const (
	StatusStarting    Status = "starting"
	StatusRunning     Status = "running" // reported, enforced and on a live host: its first connection works
	StatusStopping    Status = "stopping"
	StatusStopped     Status = "stopped"
	StatusFailed      Status = "failed"
	StatusCrashed     Status = "crashed"
	StatusUnreachable Status = "unreachable" // its host has no lease
)

// Host is an enrolled server. The ledger holds its sessions.
type Host struct {
	ID       id.Host  `cbor:"1,keyasint"`
	Name     string   `cbor:"2,keyasint"`
	Rack     string   `cbor:"3,keyasint,omitempty"`
	Enrolled Time     `cbor:"4,keyasint"`
	Capacity Size     `cbor:"5,keyasint"`
	Key      [32]byte `cbor:"6,keyasint"`
	Cordoned bool     `cbor:"7,keyasint,omitempty"`
	Revoked  bool     `cbor:"8,keyasint,omitempty"`
	// FormerKeys are revoked ones whose machines may still have sat as witnesses at the latest enrolment. It is replaced whole.
	FormerKeys [][32]byte `cbor:"190,keyasint,omitempty"`
	// Reassigned is the version at which its Assignments last changed.
	Reassigned id.Version `cbor:"9,keyasint,omitempty"`
	// Live follows the ledger: the host has a session that may hold a lease.
	Live bool `cbor:"10,keyasint,omitempty"`
	// Release is that of its agent. Agents before 0.3.0 did not say.
	Release string `cbor:"11,keyasint,omitempty"`
	// CutOff says that it reaches the controllers only through witnesses, and so cannot start a new VM.
	CutOff bool `cbor:"12,keyasint,omitempty"`
	// UnboundAt is a version since which no address has left its VMs.
	UnboundAt id.Version `cbor:"60,keyasint,omitempty"`
	// Drained are the VMs that its latest drain waits for. It is replaced whole.
	Drained []id.VM `cbor:"61,keyasint,omitempty"`

	// Discards are the disks that it must delete, and has yet to say that it has. Their items are never written to.
	Discards []vm.Discard `cbor:"70,keyasint,omitempty"`
	// Kept is how many disks it has set aside.
	Kept int `cbor:"71,keyasint,omitempty"`
	// Heard is of the last note that was applied.
	Heard Sent `cbor:"72,keyasint,omitzero"`
	Used  Size `cbor:"-"`
	VMs   int  `cbor:"-"`
}

// Role says what a token may do.
type Role string

// The roles of tokens.
const (
	RoleOperator       Role = "operator"
	RoleTenant         Role = "tenant"
	RoleJoinHost       Role = "join-host"
	RoleJoinController Role = "join-controller"
)

// Joins reports whether the role is that of a join token.
func (r Role) Joins() bool { return r == RoleJoinHost || r == RoleJoinController }

// Token is a credential. Only the hash of its secret is kept.
type Token struct {
	ID      TokenID   `cbor:"1,keyasint"`
	Name    string    `cbor:"2,keyasint,omitempty"`
	Role    Role      `cbor:"3,keyasint"`
	Tenant  id.Tenant `cbor:"4,keyasint,omitempty"` // id.Fleet unless Role is RoleTenant
	Hash    [32]byte  `cbor:"5,keyasint"`
	Created Time      `cbor:"6,keyasint"`
	Expires Time      `cbor:"7,keyasint,omitempty"`
	Uses    int       `cbor:"8,keyasint,omitempty"` // left, for a join token
	// Parent made it, or made the revoked token that did. Releases before 0.3.0 did not record one.
	Parent TokenID `cbor:"9,keyasint,omitempty"`
	Scope  `cbor:"10,keyasint,omitzero"`
}

// HashToken returns what is stored of a secret. Secrets are long and random,
// so a fast hash is enough.
func HashToken(secret string) [32]byte { return sha256.Sum256([]byte(secret)) }

// Controller is a replica's record. The addresses are host:port.
type Controller struct {
	Node      uint64 `cbor:"1,keyasint"`
	Name      string `cbor:"2,keyasint"`
	APIAddr   string `cbor:"3,keyasint"`
	HostsAddr string `cbor:"4,keyasint"`
	PeerAddr  string `cbor:"5,keyasint"`
	// Key ties an enrolment to the request that made it. The controller clears it once it has its seat.
	Key [32]byte `cbor:"6,keyasint"`
	// Bound has the further addresses at which it listens, as it does behind NAT.
	Bound []policy.Addr `cbor:"50,keyasint,omitempty"`
}

// Pool is a range of addresses for VMs.
type Pool struct {
	Prefix policy.Prefix `cbor:"1,keyasint"`
	// Added is the version that must be enforced, for id.Fleet, before the pool is used.
	Added id.Version `cbor:"2,keyasint"`
	// Issued counts the addresses, from the lowest, that have ever been handed out.
	Issued int `cbor:"3,keyasint,omitempty"`
	// Floating pools serve only tenants that take an address. Released is oldest first, and its items are never written to.
	Floating bool      `cbor:"4,keyasint,omitempty"`
	Released []Release `cbor:"5,keyasint,omitempty"`
}

// formerPool is what questions about the past need of a pool that was removed.
type formerPool struct {
	_              struct{} `cbor:",toarray"`
	Prefix         policy.Prefix
	Added, Removed id.Version
}

// Image is a disk image that hosts fetch and verify.
type Image struct {
	Name   string   `cbor:"1,keyasint"`
	URL    string   `cbor:"2,keyasint"`
	SHA256 [32]byte `cbor:"3,keyasint"`
}

// Counts sizes up the whole state.
type Counts struct {
	Tenants, VMs, Groups, Rules, Hosts int
	// Addresses = VMs + AddressesFree + AddressesWaiting. Floating pools do not count.
	Addresses, AddressesFree int
	// AddressesWaiting have lost their VM, but some host may still know them as its.
	AddressesWaiting int
	VMsAtFlowLimit   int
}

// Page is part of a list. Next, unless empty, is the cursor that continues it.
type Page[T any] struct {
	Items []T
	Next  string
}
