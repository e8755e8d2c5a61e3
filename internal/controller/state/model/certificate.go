package model

import (
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// APICertificate is the operator's own certificate, which every controller shows to the API's clients.
// The API has checked it, since that takes a controller's list of public authorities.
type APICertificate struct {
	Chain  string    `cbor:"1,keyasint"` // in PEM
	Key    vm.Secret `cbor:"2,keyasint"` // in PEM
	Names  []string  `cbor:"3,keyasint"`
	Issuer string    `cbor:"4,keyasint"`
	SHA256 [32]byte  `cbor:"5,keyasint"`
	// NotBefore and NotAfter are the dates that the chain states, in Unix seconds.
	NotBefore int64 `cbor:"6,keyasint"`
	NotAfter  int64 `cbor:"7,keyasint"`
}

// NoAPICertificate is the answer to a request for a certificate that the operator has not set.
func NoAPICertificate() *Error {
	return Refuse(CodeNotFound, "", "no certificate is set, so the API shows one from the cluster's own authority")
}

// Values leaves out the key.
func (c *APICertificate) Values() Values {
	out := Values{"names": strings.Join(c.Names, ", "), "issuer": c.Issuer, "expires": time.Unix(c.NotAfter, 0).UTC().Format(time.RFC3339)}
	out.key("sha256", c.SHA256)
	return out
}
