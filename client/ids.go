package client

// Ids are opaque, and none is ever issued twice. In a request, the name of a
// tenant, VM, group or host may stand for its id: GroupID("web"). The
// name is resolved once, so what is stored follows the object, not the name.
type (
	// TenantID identifies a tenant.
	TenantID string
	// VMID identifies a VM.
	VMID string
	// GroupID identifies a security group.
	GroupID string
	// RuleID identifies a rule. It follows from the rule's group and content.
	RuleID string
	// HostID identifies a host.
	HostID string
	// TokenID identifies a token. It is not the token's secret.
	TokenID string
	// ImageID is the name of a disk image.
	ImageID string
	// ControllerID identifies a controller.
	ControllerID string
)

// Self stands for the tenant that the caller's token belongs to.
const Self TenantID = "self"

// Version is a position in the one order of all committed changes.
type Version uint64

// Epoch names one history of versions. A restore from backup starts another.
type Epoch string

// Page is one page of a list.
type Page[T any] struct {
	Items   []T     `json:"items"`
	Next    string  `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last. A page that has one may still be short, or empty."`
	Version Version `json:"version" doc:"The version that this page was read at."`
}
