// Package id holds the identifiers and counters that all of Palisade shares.
// Each is its own type, and zero always means "none".
package id

import (
	"log/slog"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/fold"
)

type (
	// Tenant has 24 bits, because it is also the tenant's VXLAN network identifier.
	Tenant uint32
	// VM has 40 bits, so that it fits in a MAC address.
	VM uint64
	// Group names a security group.
	Group uint32
	// Host names a server.
	Host uint32
	// Rule is a hash of a rule's content and its group.
	Rule uint64
	// APIToken names an API token or a join token. It is not secret.
	APIToken uint64

	// Version numbers the commands of the replicated log.
	Version uint64
	// Session names one join of a host. It is the version of that join.
	Session uint64
	// Epoch names one history of versions. A restore from backup starts a new one.
	Epoch uint64
	// Token names one life of a host's filter. It is random, and lost with the filter's tables.
	Token uint64
)

// The widths of the identifiers that do not fill their Go type.
const (
	TenantBits   = 24
	VMBits       = 40
	APITokenBits = 48
)

const (
	// Fleet is the pseudo-tenant whose facts (pools, hosts) every host holds.
	Fleet Tenant = 0
	// Forever is later than every version.
	Forever Version = math.MaxUint64
)

// Joined is the version of the command that began the session.
func (s Session) Joined() Version { return Version(s) }

// MAC is the VM's locally administered unicast address.
func (v VM) MAC() [6]byte {
	return [6]byte{0x02, byte(v >> 32), byte(v >> 24), byte(v >> 16), byte(v >> 8), byte(v)}
}

// VMFromMAC is the inverse of VM.MAC. It ignores the first byte, which tunnels use for flags.
func VMFromMAC(m [6]byte) VM {
	return VM(m[1])<<32 | VM(m[2])<<24 | VM(m[3])<<16 | VM(m[4])<<8 | VM(m[5])
}

func (t Tenant) String() string   { return format("t-", uint64(t), TenantBits) }
func (v VM) String() string       { return format("vm-", uint64(v), VMBits) }
func (g Group) String() string    { return format("g-", uint64(g), 32) }
func (h Host) String() string     { return format("h-", uint64(h), 32) }
func (r Rule) String() string     { return format("r-", uint64(r), 64) }
func (t APIToken) String() string { return format("tok-", uint64(t), APITokenBits) }

// LogValue makes logs show the id as the API does.
func (t Tenant) LogValue() slog.Value { return slog.StringValue(t.String()) }

// LogValue makes logs show the id as the API does.
func (v VM) LogValue() slog.Value { return slog.StringValue(v.String()) }

// LogValue makes logs show the id as the API does.
func (h Host) LogValue() slog.Value { return slog.StringValue(h.String()) }

// ParseTenant reads what Tenant.String writes, in any letter case.
func ParseTenant(s string) (Tenant, bool) { return parse[Tenant]("t-", s, TenantBits) }

// ParseVM reads what VM.String writes, in any letter case.
func ParseVM(s string) (VM, bool) { return parse[VM]("vm-", s, VMBits) }

// ParseGroup reads what Group.String writes, in any letter case.
func ParseGroup(s string) (Group, bool) { return parse[Group]("g-", s, 32) }

// ParseHost reads what Host.String writes, in any letter case.
func ParseHost(s string) (Host, bool) { return parse[Host]("h-", s, 32) }

// ParseRule reads what Rule.String writes, in any letter case.
func ParseRule(s string) (Rule, bool) { return parse[Rule]("r-", s, 64) }

// ParseAPIToken reads what APIToken.String writes, in any letter case.
func ParseAPIToken(s string) (APIToken, bool) { return parse[APIToken]("tok-", s, APITokenBits) }

// format is on the path of every id in every answer, where package fmt showed in profiles.
func format(prefix string, n uint64, width int) string {
	var room [24]byte
	text := append(room[:0], prefix...)
	for shift := max(width, bits.Len64(n)+3)/4*4 - 4; shift >= 0; shift -= 4 {
		text = append(text, "0123456789abcdef"[n>>shift&15])
	}
	return string(text)
}

func parse[T ~uint32 | ~uint64](prefix, s string, bits int) (T, bool) {
	digits, ok := strings.CutPrefix(fold.Text(s), prefix)
	if !ok || len(digits) != bits/4 {
		return 0, false
	}
	n, err := strconv.ParseUint(digits, 16, bits)
	return T(n), err == nil && n != 0
}
