package apply

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Command is one entry of the replicated log. Exactly one of the fields from
// Genesis on is set. Its fields are packed in the order of their keys: after adding one, at any depth, run go generate here.
type Command struct {
	Request model.RequestID `cbor:"1,keyasint,omitzero"`
	// At is its proposer's guess of the time, and then the leader's. It counts only if the clock has no mark for Steady.
	At model.Time `pack:"-"`
	// Steady is the leader's steady clock as it logged the command.
	Steady model.SteadyReading `pack:"-"`
	// Actor is checked when the command applies, so that a token revoked while
	// the command was on its way does nothing.
	Actor model.TokenID `cbor:"3,keyasint,omitempty"`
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
	DiskReports []model.DiskReport `cbor:"70,keyasint,omitempty"`
	Genesis     *Genesis           `cbor:"5,keyasint,omitempty"`
	Restore     *Restore           `cbor:"6,keyasint,omitempty"`
	Rollout     *rollout.Command   `cbor:"7,keyasint,omitempty"`
	Reports     []model.VMReport   `cbor:"8,keyasint,omitempty"`
	Note        *model.HostNote    `cbor:"40,keyasint,omitempty"`
	SlowHosts   *model.SlowHosts   `cbor:"841,keyasint,omitempty"`
	Expired     []model.TokenID    `cbor:"80,keyasint,omitempty"`
	Expire      *Expire            `cbor:"466,keyasint,omitempty"`
	// PowerSweep names the tenant whose sweep takes its next step.
	PowerSweep id.Tenant `cbor:"442,keyasint,omitempty"`

	SnapshotReports []model.SnapshotReport `cbor:"420,keyasint,omitempty"`
	// BeginChores gives hosts the work on series of snapshots that is due.
	BeginChores  *struct{}     `cbor:"1140,keyasint,omitzero"`
	RunSchedules *RunSchedules `cbor:"1340,keyasint,omitzero"`
	// ConfirmExpiry is a token that has been shown after its end.
	ConfirmExpiry model.TokenID `cbor:"730,keyasint,omitempty"`
	RootToken     *RootToken    `cbor:"731,keyasint,omitempty"`
	SetClock      *SetClock     `cbor:"1080,keyasint,omitempty"`
	Suspend       *Suspend      `cbor:"733,keyasint,omitempty"`
	// ReturnFloating ends the rest of some addresses that a restore has doubted.
	ReturnFloating *struct{} `cbor:"580,keyasint,omitzero"`
	// FormerEpochs are those that the record of usage names, and the state lacks.
	FormerEpochs []id.Epoch `cbor:"1090,keyasint,omitempty"`
	// CloseConsole comes from the controller that relayed the session.
	CloseConsole *model.CloseConsole `cbor:"411,keyasint,omitempty"`

	// Any token may issue this.
	Settle *Settle `cbor:"29,keyasint,omitempty"`

	// A tenant's token may issue these for its own tenant.
	Change      *change.Change `cbor:"9,keyasint,omitempty"`
	CreateToken *CreateToken   `cbor:"10,keyasint,omitempty"`
	RevokeToken *RevokeToken   `cbor:"11,keyasint,omitempty"`
	SessionStep *SessionStep   `cbor:"480,keyasint,omitempty"`

	CreateSnapshot *CreateSnapshot `cbor:"421,keyasint,omitempty"`
	DeleteSnapshot *DeleteSnapshot `cbor:"422,keyasint,omitempty"`
	OpenConsole    *OpenConsole    `cbor:"410,keyasint,omitempty"`

	// Only a sign-in rule issues this, and it issues nothing else.
	SignIn *SignIn `cbor:"1360,keyasint,omitzero"`

	// A join token of the matching role may issue these.
	EnrolHost     *EnrolHost        `cbor:"12,keyasint,omitempty"`
	PutController *model.Controller `cbor:"13,keyasint,omitempty"` // or no actor: a controller describing itself

	// The rest need an operator's token.
	RemoveController *RemoveController   `cbor:"14,keyasint,omitempty"` // or no actor: the leader forgetting a removed member
	UpdateController *UpdateController   `cbor:"840,keyasint,omitempty"`
	Resume           *Resume             `cbor:"734,keyasint,omitempty"`
	CreateTenant     *CreateTenant       `cbor:"15,keyasint,omitempty"`
	SetQuotas        *SetQuotas          `cbor:"16,keyasint,omitempty"`
	LabelTenant      *LabelTenant        `cbor:"1380,keyasint,omitzero"`
	DefaultQuotas    *SetQuotas          `cbor:"1381,keyasint,omitzero"` // with no Tenant
	DeleteTenant     *DeleteTenant       `cbor:"17,keyasint,omitempty"`
	CordonHost       *CordonHost         `cbor:"18,keyasint,omitempty"`
	UpdateHost       *UpdateHost         `cbor:"71,keyasint,omitempty"`
	CutPowerOnDisk   id.Disk             `cbor:"7401,keyasint,omitempty"`
	AcceptDisk       id.Disk             `cbor:"1020,keyasint,omitempty"`
	DeleteDisk       *DeleteDisk         `cbor:"72,keyasint,omitempty"`
	SetRepository    *SetRepository      `cbor:"423,keyasint,omitempty"`
	DefaultLimits    *change.LimitsPatch `cbor:"520,keyasint,omitzero"`
	DrainHost        *DrainHost          `cbor:"19,keyasint,omitempty"`
	RevokeHost       *HostCommand        `cbor:"20,keyasint,omitempty"`
	DeclareHostOff   *HostCommand        `cbor:"21,keyasint,omitempty"`
	RemoveHost       *HostCommand        `cbor:"22,keyasint,omitempty"`
	AddPool          *AddPool            `cbor:"23,keyasint,omitempty"`
	RemovePool       *RemovePool         `cbor:"41,keyasint,omitempty"`
	DecideNetwork    *DecideNetwork      `cbor:"370,keyasint,omitempty"`
	SetNetwork       *SetNetwork         `cbor:"371,keyasint,omitempty"`
	DefaultBlocks    *EditDefaultBlocks  `cbor:"467,keyasint,omitempty"`
	AddImage         *model.Image        `cbor:"24,keyasint,omitempty"`
	RemoveImage      *RemoveImage        `cbor:"25,keyasint,omitempty"`
	// StartClock is the date, for a clock that has stopped.
	StartClock model.Date `cbor:"1081,keyasint,omitempty"`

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
	Successor *model.Controller `cbor:"50,keyasint,omitzero"`
	// Resumes is only passed on to the history.
	Resumes *model.BackupPoint `cbor:"521,keyasint,omitempty"`
}

// Settle gives an idempotency key an answer that was reached outside the log,
// unless it has one. With neither field set, it only asks for the key's answer.
type Settle struct {
	Refusal *model.Error `cbor:"1,keyasint,omitempty"`
	// Version is that at which a request with nothing to change already held.
	Version id.Version `cbor:"2,keyasint,omitempty"`
	// Tenant is the one that such a request was about.
	Tenant id.Tenant `cbor:"3,keyasint,omitempty"`
}

// CreateTenant makes a tenant and its default group.
type CreateTenant struct {
	Name   string                   `cbor:"1,keyasint"`
	Quotas *model.Quotas            `cbor:"2,keyasint,omitempty"` // nil for the default
	Labels change.TenantLabelsPatch `cbor:"1380,keyasint,omitzero"`
	Ranges []policy.Prefix          `cbor:"1320,keyasint,omitempty"`
}

// LabelTenant alters a tenant's labels.
type LabelTenant struct {
	Tenant id.Tenant                `cbor:"1,keyasint"`
	Labels change.TenantLabelsPatch `cbor:"2,keyasint"`
}

// SetQuotas replaces a tenant's quotas. What already exceeds them stays, and cannot grow.
type SetQuotas struct {
	Tenant id.Tenant    `cbor:"1,keyasint"`
	Quotas model.Quotas `cbor:"2,keyasint"`
	// Patch, if set, applies to the tenant's present quotas in place of Quotas.
	Patch        *QuotaPatch `cbor:"80,keyasint,omitzero"`
	PatchDiskMiB *int        `cbor:"70,keyasint,omitzero"` // goes with Patch, an array that has no place for it
	// These go with it too.
	PatchSnapshots   *int `cbor:"420,keyasint,omitzero"`
	PatchSnapshotMiB *int `cbor:"421,keyasint,omitzero"`
	PatchBlocks      *int `cbor:"460,keyasint,omitzero"`
	PatchLists       *int `cbor:"1280,keyasint,omitzero"`
	PatchListEntries *int `cbor:"1281,keyasint,omitzero"`
	PatchDomains     *int `cbor:"1300,keyasint,omitzero"`
	PatchRanges      *int `cbor:"1320,keyasint,omitzero"`
	// IfStill, if set, refuses the command unless the tenant has just these quotas.
	IfStill *model.Quotas `cbor:"461,keyasint,omitzero"`
}

// DeleteTenant removes a tenant with its VMs, snapshots, groups and tokens.
type DeleteTenant struct {
	Tenant  id.Tenant `cbor:"1,keyasint"`
	IfEmpty bool      `cbor:"80,keyasint,omitempty"` // of VMs and snapshots
}

// CreateToken records a token by its hash. A replay (Result.Replayed) names the
// token of the first request, whatever Hash the retry carried.
type CreateToken struct {
	Name    string        `cbor:"1,keyasint,omitempty"`
	Role    model.Role    `cbor:"2,keyasint"`
	Tenant  id.Tenant     `cbor:"3,keyasint,omitempty"` // for RoleTenant
	Hash    [32]byte      `cbor:"4,keyasint"`           // from HashToken
	Expires model.Time    `cbor:"5,keyasint,omitempty"` // zero for never; a join token must expire
	Uses    int           `cbor:"6,keyasint,omitempty"` // for a join token, at least 1
	Parent  model.TokenID `cbor:"7,keyasint,omitempty"` // the actor
	Scope   model.Scope   `cbor:"8,keyasint,omitzero"`
	// Life, unless zero, replaces Expires. It counts from the command's time, so no wall clock has a say in it.
	Life time.Duration `cbor:"160,keyasint,omitempty"`
	// ExactLife refuses a Life that would outlast the actor. Without it, the token then ends with the actor.
	ExactLife   bool `cbor:"9,keyasint,omitempty"`
	Independent bool `cbor:"10,keyasint,omitempty"` // see Token

	SignIn *model.SignInRule `cbor:"1360,keyasint,omitzero"`
}

// RevokeToken deletes a token.
type RevokeToken struct {
	Token    model.TokenID  `cbor:"1,keyasint"`
	Children model.Children `cbor:"2,keyasint,omitempty"`
}

// EnrolHost admits a host. The same name and key again give the same host, even
// with a join token that the first attempt used up. The name of a revoked host
// may be enrolled with a new key, and keeps its id and its VMs.
type EnrolHost struct {
	Name     string     `cbor:"1,keyasint"`
	Rack     string     `cbor:"2,keyasint,omitempty"`
	Capacity model.Size `cbor:"3,keyasint"`
	Key      [32]byte   `cbor:"4,keyasint"` // fingerprint of its public key
	Store    id.Store   `cbor:"70,keyasint,omitempty"`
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
	// FromSnapshots is for a dead host, and recovers the VMs that have data. Only those that cannot be recovered stay.
	FromSnapshots bool `cbor:"1340,keyasint,omitempty"`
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
