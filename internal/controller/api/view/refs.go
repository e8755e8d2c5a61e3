package view

import (
	"encoding/hex"
	"net/netip"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// No name has the form of an id, so a reference is one or the other.

func GroupRef[T ~string](ref T) model.GroupRef {
	if g, ok := id.ParseGroup(string(ref)); ok {
		return model.GroupRef{ID: g}
	}
	return model.GroupRef{Name: fold.Text(ref)}
}

func VMRef[T ~string](ref T) model.VMRef {
	if v, ok := id.ParseVM(string(ref)); ok {
		return model.VMRef{ID: v}
	}
	return model.VMRef{Name: fold.Text(ref)}
}

func GroupRefs(refs []client.GroupID) []model.GroupRef {
	out := make([]model.GroupRef, len(refs))
	for i, ref := range refs {
		out[i] = GroupRef(ref)
	}
	return out
}

// InAddress is the input of the routes about one address.
type InAddress struct {
	Address string `path:"address" example:"203.0.113.7"`
}

func ParseAddr(text string) (policy.Addr, error) {
	a, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimSpace(text), "/32"))
	if err != nil || !a.Is4() {
		return 0, frame.Fail(client.CodeInvalid, "address", "%.40q is not an IPv4 address, such as 203.0.113.7", text)
	}
	return policy.AddrFrom(a), nil
}

func TokenID(t model.TokenID) client.TokenID { return client.TokenID(t.String()) }

func ParseSHA256(field, text string) (sum [32]byte, _ error) {
	b, err := hex.DecodeString(strings.TrimPrefix(fold.Text(text), "sha256:"))
	if err != nil || len(b) != len(sum) {
		return sum, frame.Fail(client.CodeInvalid, field, "this is not a SHA-256 hash: give its 64 hexadecimal digits, as sha256sum prints them")
	}
	return [32]byte(b), nil
}
