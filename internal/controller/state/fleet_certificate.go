package state

import (
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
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

// SetAPICertificate replaces that certificate, or removes it if it gives none.
type SetAPICertificate struct {
	Certificate *APICertificate `cbor:"1,keyasint,omitzero"`
}

// APICertificate returns nil if the operator has set none. A new one has a new pointer.
func (s *fleet) APICertificate() *APICertificate { return s.apiCertificate }

func (w *write) setAPICertificate(c *SetAPICertificate) *Error {
	switch {
	case c.Certificate != nil:
		w.record(id.Fleet, "serve the API with a certificate for "+strings.Join(c.Certificate.Names, ", "))
	case w.apiCertificate == nil:
		return NoAPICertificate()
	default:
		w.record(id.Fleet, "remove the API's certificate")
	}
	w.apiCertificate = c.Certificate
	return nil
}

// NoAPICertificate is the answer to a request for a certificate that the operator has not set.
func NoAPICertificate() *Error {
	return refuse(CodeNotFound, "", "no certificate is set, so the API shows one from the cluster's own authority")
}

// values leaves out the key.
func (c *APICertificate) values() values {
	out := values{"names": strings.Join(c.Names, ", "), "issuer": c.Issuer, "expires": time.Unix(c.NotAfter, 0).UTC().Format(time.RFC3339)}
	out.key("sha256", c.SHA256)
	return out
}

func (o *objects) shownAPICertificate() shownObject {
	if o.apiCertificate == nil {
		return shownObject{}
	}
	return shownObject{"", "api", o.apiCertificate.values(), []id.Tenant{id.Fleet}}
}
