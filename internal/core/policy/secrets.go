package policy

import "slices"

// A Secret masks the sender's identity in each tunnel packet. Only hosts and controllers know it, so whoever
// can forge a host's address, but cannot read hosts' traffic, must guess 64 bits to reach a VM.
type Secret uint64

// Secrets are those that a host uses. It has more than one only while the fleet changes its secret.
type Secrets struct {
	Send Secret `cbor:"1,keyasint,omitempty"`
	// Others are accepted as well as Send. Zero is an empty place.
	Others [3]Secret `cbor:"2,keyasint,omitzero"`
}

// Accepts reports whether another host may send under the secret.
func (s *Secrets) Accepts(secret Secret) bool {
	return secret == s.Send || secret != 0 && slices.Contains(s.Others[:], secret)
}

// With returns secrets that also accept those of another set. If places run out, the ones that were added first go.
func (s Secrets) With(more Secrets) Secrets {
	for _, secret := range slices.Backward(append([]Secret{more.Send}, more.Others[:]...)) {
		if secret != 0 && !s.Accepts(secret) {
			copy(s.Others[1:], s.Others[:])
			s.Others[0] = secret
		}
	}
	return s
}
