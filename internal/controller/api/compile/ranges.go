package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Range reads one of a tenant's own. The state judges whether it can be one.
func Range(field, text string) (policy.Prefix, error) {
	network, bad := ruletext.ParseCIDR(text)
	if bad != nil {
		return network, frame.Fail(client.CodeInvalid, field, "%s", bad.Message)
	}
	return network, nil
}

// ownAddress reads the one that a new VM asks for. Zero would ask for any.
func ownAddress(text string) (policy.Addr, error) {
	a, err := view.ParseAddr(text)
	if err == nil && a == 0 {
		err = frame.Fail(client.CodeInvalid, "address", "no VM can have the address 0.0.0.0: leave the address out to get any")
	}
	return a, err
}
