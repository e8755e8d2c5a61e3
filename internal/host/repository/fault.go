package repository

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A read has three outcomes. The object is present, and sound or corrupt; it is absent; or any other error leaves that unknown.

var (
	// ErrDamaged says that an object is absent, or is not what its name says.
	ErrDamaged error = vm.SignError(vm.SnapshotDamaged)
	errAbsent        = fmt.Errorf("%w", ErrDamaged)
	// ErrLocked is damage that a wrong key would cause too.
	ErrLocked = fmt.Errorf("%w", ErrDamaged)
	// ErrUnread says that nothing is known of what a read was for.
	ErrUnread = errors.New("the snapshot repository cannot be read")

	errUnopened  = errors.New("the snapshot repository cannot be opened")
	errUnwritten = errors.New("the snapshot repository cannot be written")
)

// A cause is this package's own words for why a request has failed. It names no address and no path, so a tenant may read it.
type cause string

func (c cause) Error() string { return string(c) }

var errNoAnswer = cause("it gave no answer for " + patience.String())

// knownCause passes on only what it recognises, since a library's words may quote the request.
func knownCause(err error) error {
	switch {
	case is[cause](err):
		return as[cause](err)
	case errors.Is(err, context.Canceled):
		return context.Canceled
	case is[*net.DNSError](err):
		return cause("its server's name cannot be looked up")
	case errors.Is(err, context.DeadlineExceeded):
		return errNoAnswer
	case is[syscall.Errno](err):
		return as[syscall.Errno](err)
	case is[*tls.CertificateVerificationError](err):
		return cause("its server's certificate is not trusted, has expired, or is for another name")
	case errors.Is(err, http.ErrSchemeMismatch):
		return cause("its server does not speak HTTPS")
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errHungUp
	}
	return cause("the agent's log tells the operator why")
}

func is[E error](err error) bool {
	_, found := errors.AsType[E](err)
	return found
}

func as[E error](err error) E {
	found, _ := errors.AsType[E](err)
	return found
}

// faultError keeps what only an operator may know apart from what it says, and out of reach of errors.As.
type faultError struct {
	said error
	key  string
	raw  error // nil if it would add nothing
}

func (f *faultError) Error() string { return f.said.Error() }
func (f *faultError) Unwrap() error { return f.said }

// fault words an error of the backend.
func fault(deed error, key string, err error) error {
	if err == nil {
		return nil
	}
	f := &faultError{fmt.Errorf("%w: %w", deed, knownCause(err)), key, err}
	if is[cause](err) {
		f.raw = nil
	}
	return f
}

// Detail is an error's text for an operator. It names the object, and may name the repository's address.
func Detail(err error) string {
	switch f := as[*faultError](err); {
	case f == nil:
		return err.Error()
	case f.raw == nil:
		return f.key + ": " + err.Error()
	default:
		return f.key + ": " + f.raw.Error()
	}
}
