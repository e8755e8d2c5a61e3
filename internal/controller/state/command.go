package state

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// The first byte of an encoded command says what follows.
const (
	cborCommand = 1 + iota
	packedCommand
	stampedCommand // a SteadyReading, and then one of the others
)

// RequestID names one submission. The submitter proposes the same bytes again
// when it cannot tell whether they were logged, and only the first copy applies.
// The zero value opts out of that.
type RequestID struct {
	_ struct{} `cbor:",toarray"`
	// After is the submitter's version at the first proposal. It dates the
	// request without a clock: see requestWindow.
	After id.Version
	// Nonce is random and not zero.
	Nonce uint64
}

// Command is one entry of the replicated log. Exactly one of the fields from
// Genesis on is set.
type Command struct {
	Request RequestID `cbor:"1,keyasint,omitzero"`
	// At is its proposer's guess of the time, and then the leader's. It counts only if the clock has no mark for Steady.
	At Time `cbor:"2,keyasint,omitempty"`
	// Steady is the leader's steady clock as it logged the command.
	Steady SteadyReading `cbor:"-"`
	// Actor is checked when the command applies, so that a token revoked while
	// the command was on its way does nothing.
	Actor TokenID `cbor:"3,keyasint,omitempty"`
	// IdempotencyKey is the client's name for the request. Once it has been
	// applied or refused, the same key returns the same result and changes nothing.
	IdempotencyKey string `cbor:"4,keyasint,omitempty"`
	// Digest is a hash of the request as the client sent it. The command would
	// not do: what a request compiles to can differ from one attempt to the next.
	Digest uint64 `cbor:"26,keyasint,omitempty"`
	// QueryDigest, unless zero, is a hash of what the request's query asks. Digest leaves that out.
	QueryDigest uint64 `cbor:"160,keyasint,omitempty"`
	// SentAfter, if set, is a version that the client had seen when it sent this
	// attempt. The attempt does not run if a later answer to its key may have been forgotten.
	SentAfter *id.Version `cbor:"27,keyasint,omitempty"`
	// Replans says that the submitter meets a version mismatch with another command under the same key.
	Replans bool `cbor:"28,keyasint,omitempty"`
	// Revision comes with each controller's first command. If the state's is earlier, the upgrade is finished before Rollout applies.
	Revision revision.Number `cbor:"42,keyasint,omitempty"`

	// Controllers issue these themselves, with no actor.
	DiskReports []DiskReport     `cbor:"70,keyasint,omitempty"`
	Genesis     *Genesis         `cbor:"5,keyasint,omitempty"`
	Restore     *Restore         `cbor:"6,keyasint,omitempty"`
	Rollout     *rollout.Command `cbor:"7,keyasint,omitempty"`
	Reports     []VMReport       `cbor:"8,keyasint,omitempty"`
	Note        *HostNote        `cbor:"40,keyasint,omitempty"`
	SlowHosts   *SlowHosts       `cbor:"841,keyasint,omitempty"`
	Expired     []TokenID        `cbor:"80,keyasint,omitempty"`
	Expire      *Expire          `cbor:"466,keyasint,omitempty"`
	// PowerSweep names the tenant whose sweep takes its next step.
	PowerSweep id.Tenant `cbor:"442,keyasint,omitempty"`

	SnapshotReports []SnapshotReport `cbor:"420,keyasint,omitempty"`
	// BeginChores gives hosts the work on series of snapshots that is due.
	BeginChores *struct{} `cbor:"1140,keyasint,omitzero"`
	// ConfirmExpiry is a token that has been shown after its end.
	ConfirmExpiry TokenID    `cbor:"730,keyasint,omitempty"`
	RootToken     *RootToken `cbor:"731,keyasint,omitempty"`
	SetClock      *SetClock  `cbor:"1080,keyasint,omitempty"`
	Suspend       *Suspend   `cbor:"733,keyasint,omitempty"`
	// ReturnFloating ends the rest of some addresses that a restore has doubted.
	ReturnFloating *struct{} `cbor:"580,keyasint,omitzero"`
	// CloseConsole comes from the controller that relayed the session.
	CloseConsole *CloseConsole `cbor:"411,keyasint,omitempty"`

	// Any token may issue this.
	Settle *Settle `cbor:"29,keyasint,omitempty"`

	// A tenant's token may issue these for its own tenant.
	Change      *Change      `cbor:"9,keyasint,omitempty"`
	CreateToken *CreateToken `cbor:"10,keyasint,omitempty"`
	RevokeToken *RevokeToken `cbor:"11,keyasint,omitempty"`
	SessionStep *SessionStep `cbor:"480,keyasint,omitempty"`

	CreateSnapshot *CreateSnapshot `cbor:"421,keyasint,omitempty"`
	DeleteSnapshot *DeleteSnapshot `cbor:"422,keyasint,omitempty"`
	OpenConsole    *OpenConsole    `cbor:"410,keyasint,omitempty"`

	// A join token of the matching role may issue these.
	EnrolHost     *EnrolHost  `cbor:"12,keyasint,omitempty"`
	PutController *Controller `cbor:"13,keyasint,omitempty"` // or no actor: a controller describing itself

	// The rest need an operator's token.
	RemoveController *RemoveController  `cbor:"14,keyasint,omitempty"` // or no actor: the leader forgetting a removed member
	UpdateController *UpdateController  `cbor:"840,keyasint,omitempty"`
	Resume           *Resume            `cbor:"734,keyasint,omitempty"`
	CreateTenant     *CreateTenant      `cbor:"15,keyasint,omitempty"`
	SetQuotas        *SetQuotas         `cbor:"16,keyasint,omitempty"`
	DeleteTenant     *DeleteTenant      `cbor:"17,keyasint,omitempty"`
	CordonHost       *CordonHost        `cbor:"18,keyasint,omitempty"`
	UpdateHost       *UpdateHost        `cbor:"71,keyasint,omitempty"`
	CutPowerOnDisk   id.Disk            `cbor:"7401,keyasint,omitempty"`
	AcceptDisk       id.Disk            `cbor:"1020,keyasint,omitempty"`
	DeleteDisk       *DeleteDisk        `cbor:"72,keyasint,omitempty"`
	SetRepository    *SetRepository     `cbor:"423,keyasint,omitempty"`
	DefaultLimits    *LimitsPatch       `cbor:"520,keyasint,omitzero"`
	DrainHost        *DrainHost         `cbor:"19,keyasint,omitempty"`
	RevokeHost       *HostCommand       `cbor:"20,keyasint,omitempty"`
	DeclareHostOff   *HostCommand       `cbor:"21,keyasint,omitempty"`
	RemoveHost       *HostCommand       `cbor:"22,keyasint,omitempty"`
	AddPool          *AddPool           `cbor:"23,keyasint,omitempty"`
	RemovePool       *RemovePool        `cbor:"41,keyasint,omitempty"`
	DecideNetwork    *DecideNetwork     `cbor:"370,keyasint,omitempty"`
	SetNetwork       *SetNetwork        `cbor:"371,keyasint,omitempty"`
	DefaultBlocks    *EditDefaultBlocks `cbor:"467,keyasint,omitempty"`
	AddImage         *Image             `cbor:"24,keyasint,omitempty"`
	RemoveImage      *RemoveImage       `cbor:"25,keyasint,omitempty"`
	// StartClock is the date, for a clock that has stopped.
	StartClock Date `cbor:"1081,keyasint,omitempty"`

	SetAPICertificate *SetAPICertificate `cbor:"1180,keyasint,omitzero"`
}

// Genesis starts a cluster. Every controller may propose it; only the first applies.
type Genesis struct {
	Epoch         id.Epoch        `cbor:"1,keyasint"`
	Secret        [32]byte        `cbor:"2,keyasint"`
	OperatorToken [32]byte        `cbor:"3,keyasint"` // from HashToken
	Revision      revision.Number `cbor:"4,keyasint,omitempty"`
}

// Restore starts a new epoch on a state that was loaded from a backup, and
// forgets the old controllers. It does nothing if the epoch is already current.
type Restore struct {
	Epoch   id.Epoch   `cbor:"1,keyasint"`
	AtLeast id.Version `cbor:"2,keyasint,omitempty"`
	// OperatorToken, unless zero, is added: whoever restores may hold no token that is in the backup.
	OperatorToken [32]byte        `cbor:"3,keyasint,omitzero"`
	Revision      revision.Number `cbor:"4,keyasint,omitempty"`
	// Successor is the controller that will serve the state. Only its addresses are read.
	Successor *Controller `cbor:"50,keyasint,omitzero"`
	// Resumes is only passed on to the history.
	Resumes *BackupPoint `cbor:"521,keyasint,omitempty"`
}

// Settle gives an idempotency key an answer that was reached outside the log,
// unless it has one. With neither field set, it only asks for the key's answer.
type Settle struct {
	Refusal *Error `cbor:"1,keyasint,omitempty"`
	// Version is that at which a request with nothing to change already held.
	Version id.Version `cbor:"2,keyasint,omitempty"`
	// Tenant is the one that such a request was about.
	Tenant id.Tenant `cbor:"3,keyasint,omitempty"`
}

// VMReport is what a host says about one of its VMs.
type VMReport struct {
	Host   id.Host   `cbor:"1,keyasint"`
	Status vm.Status `cbor:"2,keyasint"`
	Sent   Sent      `cbor:"70,keyasint,omitzero"`
}

// HostNote is what a host's agent says of itself.
type HostNote struct {
	Host      id.Host          `cbor:"1,keyasint"`
	Release   string           `cbor:"2,keyasint"`
	CutOff    bool             `cbor:"3,keyasint,omitempty"`
	Sent      Sent             `cbor:"70,keyasint,omitzero"`
	Kind      vm.Kind          `cbor:"72,keyasint,omitempty"`
	Store     vm.StoreStatus   `cbor:"73,keyasint,omitzero"`
	Exposed   *[]policy.Addr   `cbor:"370,keyasint,omitzero"` // nil leaves them as they are, and Sheltered too
	Sheltered []policy.Addr    `cbor:"511,keyasint,omitempty"`
	Page      wire.AddressPage `cbor:"590,keyasint,omitzero"` // of those two
	Faults    []string         `cbor:"380,keyasint,omitempty"`
	Resolvers []policy.Addr    `cbor:"371,keyasint,omitempty"`

	CertificateEnds Date `cbor:"730,keyasint,omitempty"`
}

// CreateTenant makes a tenant and its default group.
type CreateTenant struct {
	Name   string  `cbor:"1,keyasint"`
	Quotas *Quotas `cbor:"2,keyasint,omitempty"` // nil for DefaultQuotas
}

// SetQuotas replaces a tenant's quotas. What already exceeds them stays, and cannot grow.
type SetQuotas struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	Quotas Quotas    `cbor:"2,keyasint"`
	// Patch, if set, applies to the tenant's present quotas in place of Quotas.
	Patch        *QuotaPatch `cbor:"80,keyasint,omitzero"`
	PatchDiskMiB *int        `cbor:"70,keyasint,omitzero"` // goes with Patch, an array that has no place for it
	// These go with it too.
	PatchSnapshots   *int `cbor:"420,keyasint,omitzero"`
	PatchSnapshotMiB *int `cbor:"421,keyasint,omitzero"`
	PatchBlocks      *int `cbor:"460,keyasint,omitzero"`
	// IfStill, if set, refuses the command unless the tenant has just these quotas.
	IfStill *Quotas `cbor:"461,keyasint,omitzero"`
}

// DeleteTenant removes a tenant with its VMs, snapshots, groups and tokens.
type DeleteTenant struct {
	Tenant  id.Tenant `cbor:"1,keyasint"`
	IfEmpty bool      `cbor:"80,keyasint,omitempty"` // of VMs and snapshots
}

// CreateToken records a token by its hash. A replay (Result.Replayed) names the
// token of the first request, whatever Hash the retry carried.
type CreateToken struct {
	Name    string    `cbor:"1,keyasint,omitempty"`
	Role    Role      `cbor:"2,keyasint"`
	Tenant  id.Tenant `cbor:"3,keyasint,omitempty"` // for RoleTenant
	Hash    [32]byte  `cbor:"4,keyasint"`           // from HashToken
	Expires Time      `cbor:"5,keyasint,omitempty"` // zero for never; a join token must expire
	Uses    int       `cbor:"6,keyasint,omitempty"` // for a join token, at least 1
	Parent  TokenID   `cbor:"7,keyasint,omitempty"` // the actor
	Scope   Scope     `cbor:"8,keyasint,omitzero"`
	// Life, unless zero, replaces Expires. It counts from the command's time, so no wall clock has a say in it.
	Life time.Duration `cbor:"160,keyasint,omitempty"`
	// ExactLife refuses a Life that would outlast the actor. Without it, the token then ends with the actor.
	ExactLife   bool `cbor:"9,keyasint,omitempty"`
	Independent bool `cbor:"10,keyasint,omitempty"` // see Token
}

// RevokeToken deletes a token.
type RevokeToken struct {
	Token    TokenID  `cbor:"1,keyasint"`
	Children Children `cbor:"2,keyasint,omitempty"`
}

// EnrolHost admits a host. The same name and key again give the same host, even
// with a join token that the first attempt used up. The name of a revoked host
// may be enrolled with a new key, and keeps its id and its VMs.
type EnrolHost struct {
	Name     string   `cbor:"1,keyasint"`
	Rack     string   `cbor:"2,keyasint,omitempty"`
	Capacity Size     `cbor:"3,keyasint"`
	Key      [32]byte `cbor:"4,keyasint"` // fingerprint of its public key
	Store    id.Store `cbor:"70,keyasint,omitempty"`
	// An empty Zone leaves a host that is enrolled again in the one that it had.
	Zone string `cbor:"840,keyasint,omitempty"`
	// Tunnel, unless zero, is where it means to join from.
	Tunnel policy.Endpoint `cbor:"730,keyasint,omitzero"`
}

// HostCommand names the host to revoke, declare off or remove.
type HostCommand struct {
	Host id.Host `cbor:"1,keyasint"`
}

// CordonHost closes a host to new VMs, or opens it again.
type CordonHost struct {
	Host     id.Host `cbor:"1,keyasint"`
	Cordoned bool    `cbor:"2,keyasint,omitempty"`
}

// DrainHost cordons a host and moves all its VMs, or none.
type DrainHost struct {
	Host      id.Host `cbor:"1,keyasint"`
	LoseDisks bool    `cbor:"2,keyasint,omitempty"`
	Force     bool    `cbor:"3,keyasint,omitempty"` // as in MoveVM
	Live      bool    `cbor:"4,keyasint,omitempty"` // as in MoveVM
	// Maintenance also sets the host's.
	Maintenance bool `cbor:"5,keyasint,omitempty"`
}

// RemoveController forgets a controller's record.
type RemoveController struct {
	Node uint64 `cbor:"1,keyasint"`
}

// RemovePool gives a pool's addresses back to the outside.
type RemovePool struct {
	Prefix policy.Prefix `cbor:"1,keyasint"`
}

// AddPool adds every address of a prefix to those that VMs get, or that tenants can take.
type AddPool struct {
	Prefix   policy.Prefix `cbor:"1,keyasint"`
	Floating bool          `cbor:"2,keyasint,omitempty"`
}

// RemoveImage forgets an image that no VM uses.
type RemoveImage struct {
	Name string `cbor:"1,keyasint"`
}

// Encode returns the command as it is logged.
func (c *Command) Encode() []byte {
	if !c.packs() {
		return slices.Concat(c.Steady.header(), []byte{cborCommand}, marshal(c))
	}
	p := packer{bytes: append(append(make([]byte, 0, 128), c.Steady.header()...), packedCommand)}
	c.pack(&p)
	return p.bytes
}

// Decode reads a logged command.
func Decode(data []byte) (*Command, error) {
	c := new(Command)
	return c, c.Decode(data)
}

// Decode replaces the command with one that Encode wrote. The state keeps no Command, so one may serve again.
func (c *Command) Decode(data []byte) error {
	*c = Command{}
	if len(data) > 0 && data[0] == stampedCommand {
		p := unpacker(data[1:])
		if c.Steady.pack(p); p.damaged {
			return errors.New("state: a command's stamp is damaged")
		}
		data = p.bytes
	}
	switch {
	case len(data) > 0 && data[0] == cborCommand:
		if err := decoding.Unmarshal(data[1:], c); err != nil {
			return fmt.Errorf("state: decode command: %w", err)
		}
	case len(data) > 0 && data[0] == packedCommand:
		p := unpacker(data[1:])
		c.pack(p)
		if p.damaged || len(p.bytes) > 0 {
			return errors.New("state: a packed command is damaged")
		}
	default:
		return errors.New("state: a command is in an unknown format; a newer release may have written it")
	}
	return nil
}

var (
	encoding = must(cbor.EncOptions{
		Sort: cbor.SortCoreDeterministic,
		// A pointer to something empty must not come back as nil, which means "leave alone".
		OmitEmpty:     cbor.OmitEmptyGoValue,
		NilContainers: cbor.NilContainerAsEmpty,
	}.UserBufferEncMode())
	// Whatever Encode writes must decode, or one request would stop every
	// replica: so text is checked in Apply, not here. An unknown field is an
	// error, because a replica that skipped it would part from the others.
	decoding = must(cbor.DecOptions{
		UTF8:              cbor.UTF8DecodeInvalid,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
		MaxArrayElements:  1<<31 - 1,
		MaxMapPairs:       1<<31 - 1,
	}.DecMode())
)

// marshal encodes one of this package's types, none of which can fail to encode.
func marshal(v any) []byte { return must(encoding.Marshal(v)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
