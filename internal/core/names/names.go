// Package names says which addresses a tenant's names stand for on one host. It does no I/O and reads no clock.
//
// A host asks a controller which VM or group has a name when that is first used, and keeps the id. Its updates say where that name goes next.
// The addresses come from its own filter, at each query. An address passes to another VM only once this host has dropped
// its binding or lost its lease, so no answer has one that has passed on, however old the id is.
package names

import (
	"fmt"
	"iter"
	"regexp"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Server is the address at which every VM finds its host's resolver.
const Server = policy.ServiceAddr

// Zone holds the names of VMs, and groupZone those of groups.
const Zone, groupZone = "internal.", "group." + Zone

// Name is that of a VM or a group, or its id, in lower case. The zones themselves have no Text.
type Name struct {
	Text  string `cbor:"1,keyasint"`
	Group bool   `cbor:"2,keyasint,omitempty"`
}

// Parse reads a domain that ends with its dot, and reports whether it lies in Zone.
// All of groupZone is the groups', so no VM can pass for a group by its choice of name.
func Parse(domain string) (Name, bool) {
	domain = "." + strings.ToLower(domain)
	for _, zone := range []string{groupZone, Zone} {
		if text, within := strings.CutSuffix(domain, "."+zone); within {
			return Name{Text: strings.TrimPrefix(text, "."), Group: zone == groupZone}, true
		}
	}
	return Name{}, false
}

var isZone = regexp.MustCompile(`^[a-z0-9_-]+(\.[a-z0-9_-]+)*$`).MatchString

// ParseZone reads a zone that the operator delegates, such as corp.internal, and returns it as a policy.Delegation has it.
func ParseZone(domain string) (string, error) {
	const longest = 63
	domain = strings.Trim(strings.TrimPrefix(strings.TrimSpace(domain), "*"), ".")
	switch n, within := Parse(domain + "."); {
	case !within:
		return "", fmt.Errorf("%.80q does not end in .internal, as corp.internal does; all other names go to the operator's resolvers anyway", domain)
	case n.Group || n.Text == "" || n.isID():
		return "", fmt.Errorf("%.80s holds the tenants' own names, and cannot be delegated", domain)
	case !isZone(n.Text) || len(n.Text) > longest:
		return "", fmt.Errorf("%.80q is not a zone: before .internal it has up to %d letters, digits, '-', '_' and single dots", domain, longest)
	default:
		return n.Text, nil
	}
}

// Domains is the reverse of ParseZone. It is never nil.
func Domains(texts []string) []string {
	domains := make([]string, len(texts))
	for i, text := range texts {
		domains[i] = text + "." + strings.TrimSuffix(Zone, ".")
	}
	return domains
}

// andAbove gives the name, and all that it lies beneath.
func (n Name) andAbove() iter.Seq[Name] {
	return func(yield func(Name) bool) {
		for n.Text != "" && yield(n) {
			_, n.Text, _ = strings.Cut(n.Text, ".")
		}
	}
}

func (n Name) isID() bool {
	_, ofVM := id.ParseVM(n.Text)
	_, ofGroup := id.ParseGroup(n.Text)
	return n.Group && ofGroup || !n.Group && ofVM
}

// Target is what has a name: a VM with its address, a group, or nothing.
type Target struct {
	VM    id.VM       `cbor:"1,keyasint,omitempty"`
	Addr  policy.Addr `cbor:"2,keyasint,omitempty"`
	Group id.Group    `cbor:"3,keyasint,omitempty"`
}

// A Fact is what a controller, or an op, has said of a name.
type Fact struct {
	Target Target `cbor:"1,keyasint"`
	// At is the version that it was read from.
	At id.Version `cbor:"4,keyasint"`
	// HasChildren says that other names lie beneath this one, as db.eu does beneath eu.
	HasChildren bool `cbor:"5,keyasint,omitempty"`
	// MayHaveChildren stands in for that in a fact which a host has taken from an op.
	MayHaveChildren bool `cbor:"10,keyasint,omitempty"`
	// MembersFrom is the version that a host needs before it gives a group's members. Every later change of them waits for it.
	MembersFrom id.Version `cbor:"6,keyasint,omitempty"`
	// HasMembers says that the group had some to give.
	HasMembers bool `cbor:"8,keyasint,omitempty"`
	// Quarantined says that the group's whole tenant is.
	Quarantined bool `cbor:"7,keyasint,omitempty"`
}

// Directory is the newest version of the tenants that a filter holds. Any goroutine may call it.
type Directory interface {
	// VMAt gives the VM that has the address, whose ID is zero if none has. It reports false unless the host has a lease, and the tenant.
	VMAt(id.Tenant, policy.Addr) (policy.VM, bool)
	// Members gives the addresses of each group's VMs, or nil if the host lacks the tenant.
	Members(id.Tenant) map[id.Group][]policy.Addr
}

// Question is a host's to a controller, which answers from a version of that epoch no older than Head.
type Question struct {
	Tenant id.Tenant  `cbor:"1,keyasint"`
	Name   Name       `cbor:"2,keyasint"`
	Epoch  id.Epoch   `cbor:"3,keyasint"`
	Head   id.Version `cbor:"4,keyasint"`
}

// Answer is the controller's.
type Answer struct {
	Fact
	// Hosts is how many hold the tenant, and so share its rate of questions.
	Hosts int `cbor:"2,keyasint"`
	// Pause is how long the host must put no further question of that tenant's.
	Pause time.Duration `cbor:"3,keyasint,omitempty"`
}
