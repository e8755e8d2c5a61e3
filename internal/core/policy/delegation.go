package policy

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Delegation gives each name under .internal one owner: the operator in its zones, and elsewhere the tenant who asks.
// Its texts are in lower case, and lack that ending. Its lists are never written to.
type Delegation struct {
	Zones []string `cbor:"1,keyasint,omitempty"`
	// Kept are the names in those zones that VMs had when the zones were delegated. Each stays its tenant's.
	Kept []KeptName `cbor:"2,keyasint,omitempty"`
}

// KeptName is one tenant's.
type KeptName struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	Text   string
}

// Equal reports whether both give every name the same owner, and say so alike.
func (d *Delegation) Equal(other *Delegation) bool {
	return slices.Equal(d.Zones, other.Zones) && slices.Equal(d.Kept, other.Kept)
}

// isBeneath takes a name as DNS writes it, where a dot within a label is escaped by a backslash, as a backslash itself is.
func isBeneath(text, above string) bool {
	labels, ends := strings.CutSuffix(text, above)
	labels, dotted := strings.CutSuffix(labels, ".")
	return ends && dotted && (len(labels)-len(strings.TrimRight(labels, `\`)))%2 == 0
}

// ZoneOf returns the operator's zone that holds a name, whether or not a tenant keeps that name. It is empty if none does.
func (d *Delegation) ZoneOf(text string) string {
	for _, zone := range d.Zones {
		if text == zone || isBeneath(text, zone) {
			return zone
		}
	}
	return ""
}

// IsOperators reports whether only the operator's resolvers answer a tenant for a name.
func (d *Delegation) IsOperators(t id.Tenant, text string) bool {
	return d.ZoneOf(text) != "" && !slices.Contains(d.Kept, KeptName{Tenant: t, Text: text})
}

// HasOthersBeneath reports whether a name lies above some that are not its owner's. To deny it would deny those too: RFC 8020.
func (d *Delegation) HasOthersBeneath(t id.Tenant, text string) bool {
	if d.IsOperators(t, text) {
		return slices.ContainsFunc(d.Kept, func(kept KeptName) bool { return kept.Tenant == t && isBeneath(kept.Text, text) })
	}
	return d.ZoneOf(text) != "" || slices.ContainsFunc(d.Zones, func(zone string) bool { return isBeneath(zone, text) })
}
