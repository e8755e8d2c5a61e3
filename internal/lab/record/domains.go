package record

import "strings"

// Domains is set in a group that is a pattern of DNS names. The rest of it is a Name.
const Domains Group = 1 << 60

// IsDomain reports whether the group is such a pattern.
func (g Group) IsDomain() bool { return g&Domains != 0 }

// Name numbers the few DNS names and patterns that runs use. Zero is none.
type Name uint8

// Guests ask for the names up to LastName. Rules may have any up to LastPattern.
const (
	APIName Name = iota + 1
	DeepName
	ApexName
	LastName
	BeneathApex
	LastPattern
)

func (n Name) String() string {
	return [...]string{APIName: "api.hub.test", DeepName: "a.b.hub.test", ApexName: "hub.test", LastName: "nothub.example", BeneathApex: "*.hub.test", LastPattern: "*.test"}[n]
}

// Group is the peer of a rule that has the pattern.
func (n Name) Group() Group { return Domains | Group(n) }

// Covers reports whether a group that is a pattern covers a name.
func (g Group) Covers(n Name) bool {
	pattern := Name(g).String()
	suffix, isWildcard := strings.CutPrefix(pattern, "*")
	return n != 0 && (pattern == n.String() || isWildcard && strings.HasSuffix(n.String(), suffix))
}

// IsWildcard reports whether such a pattern has one. No private address is opened by that.
func (g Group) IsWildcard() bool { return strings.HasPrefix(Name(g).String(), "*") }

// Query makes a Send a VM's question to the resolver at its Dst. It is delivered if the VM's host passes it on, and the VM then has its answer.
type Query struct {
	Asks Name
	// The answer Gives an address, which opens flows for Seconds.
	Seconds uint16
	Gives   Addr
}
