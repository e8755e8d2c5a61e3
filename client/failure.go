package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

// CodeUntrusted is the client's own: no controller's certificate verified.
const CodeUntrusted Code = "untrusted"

func failedDial(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && op.Op == "dial"
}

// distrust is the endpoints that have shown one call a bad certificate. A retired controller's address may serve anything, so the others are still asked.
type distrust struct {
	endpoints []*endpoint
	last      string
}

// add reports whether there is now no other to ask.
func (d *distrust) add(to *endpoint, err *Error, endpoints int) bool {
	d.last = err.Message
	if !slices.Contains(d.endpoints, to) {
		d.endpoints = append(d.endpoints, to)
	}
	return len(d.endpoints) == endpoints
}

// mention adds to a call's failure what may be its real cause.
func (d *distrust) mention(err *Error) {
	if d.last != "" && err.Code == CodeUnavailable && !strings.HasSuffix(err.Message, d.last) {
		err.Message += "; " + d.last
	}
}

// untrusted picks out the failure that no retry at that endpoint mends.
func untrusted(to *endpoint, err error) *Error {
	bad, ok := errors.AsType[*tls.CertificateVerificationError](err)
	if !ok {
		return nil
	}
	message := fmt.Sprintf("%s is not trusted (%v): check the address, and give the cluster's CA certificate unless the API has a public one", to.base, bad.Err)
	return &Error{Code: CodeUntrusted, Message: message, cause: err}
}

// reasons has the latest that each controller has given one call for being unavailable, the newest last.
type reasons []reason

type reason struct {
	from   *endpoint
	answer *Error
}

func (all *reasons) note(from *endpoint, err *Error) {
	if err.Status != 0 && !err.foreign {
		*all = append(slices.DeleteFunc(*all, func(r reason) bool { return r.from == from }), reason{from, err})
	}
}

// explain keeps the endpoint that happened to be tried last, which may be dead, from hiding what the others said.
func (all *reasons) explain(last *Error) *Error {
	if len(*all) == 0 || last.Code != CodeUnavailable {
		return last
	}
	var messages []string
	for _, r := range append(slices.Clone(*all), reason{answer: last}) {
		if !slices.Contains(messages, r.answer.Message) {
			messages = append(messages, r.answer.Message)
		}
	}
	whole := *(*all)[len(*all)-1].answer
	whole.Message, whole.cause = strings.Join(messages, "; "), last.cause
	return &whole
}
