package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
)

// CodeUntrusted is the client's own: the controller's certificate did not verify.
const CodeUntrusted Code = "untrusted"

func failedDial(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// untrusted picks out the failure that no retry mends.
func untrusted(to *endpoint, err error) *Error {
	bad, ok := errors.AsType[*tls.CertificateVerificationError](err)
	if !ok {
		return nil
	}
	message := fmt.Sprintf("%s is not trusted (%v): check the address, and give the cluster's CA certificate", to.base, bad.Err)
	return &Error{Code: CodeUntrusted, Message: message, cause: err}
}
