package handover

// State is all that a cluster of release 0.5.0 has agreed on.
type State struct {
	Issued             Counters                  `cbor:"2,keyasint"`
	Pools              []Pool                    `cbor:"3,keyasint"`
	Freed              []Addr                    `cbor:"4,keyasint"`
	Images             []*Image                  `cbor:"5,keyasint"`
	RemovedImages      [][32]byte                `cbor:"75,keyasint"`
	Repository         Repository                `cbor:"420,keyasint"`
	DefaultLimits      Limits                    `cbor:"520,keyasint"`
	Controllers        []*Controller             `cbor:"6,keyasint"`
	ControllersChanged Version                   `cbor:"7,keyasint"`
	Followers          map[TenantID][]Version    `cbor:"8,keyasint"`
	Awaited            map[TenantID][]Awaited    `cbor:"20,keyasint"`
	FormerPools        []FormerPool              `cbor:"21,keyasint"`
	Network            Network                   `cbor:"370,keyasint"`
	Retired            map[TenantID][]SecretMark `cbor:"80,keyasint"`
	ForgottenFailure   Version                   `cbor:"61,keyasint"`
	KeyTicks           []Version                 `cbor:"730,keyasint"`
	KeyDates           []KeyDate                 `cbor:"731,keyasint"`
	Rollout            Ledger                    `cbor:"1000,keyasint"`
	Hosts              []Host                    `cbor:"1001,keyasint"`
	Disks              []*Disk                   `cbor:"1002,keyasint"`
	Tenants            []Tenant                  `cbor:"1003,keyasint"`
	Snapshots          []*DiskSnapshot           `cbor:"1004,keyasint"`
	Tokens             []*Token                  `cbor:"1005,keyasint"`
	Floating           []*Floating               `cbor:"1006,keyasint"`
	Blocks             []*Block                  `cbor:"1007,keyasint"`
	Groups             []Group                   `cbor:"1008,keyasint"`
	VMs                []*VM                     `cbor:"1009,keyasint"`
	Operations         []Operation               `cbor:"1010,keyasint"`
	Debts              []*Debt                   `cbor:"1011,keyasint"`
	Requests           []SeenRequest             `cbor:"1012,keyasint"`
	Receipts           Receipts                  `cbor:"1013,keyasint"`
}
