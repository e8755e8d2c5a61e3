package model

import (
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func Missing[ID id.Group | id.VM | id.Snapshot](field, kind string, key ID, name string) *Error {
	if key != 0 {
		return Refuse(CodeNotFound, field, "there is no %s %v", kind, key)
	}
	return Refuse(CodeNotFound, field, "there is no %s called %q", kind, Shown(name))
}

func Refusal[T any](_ T, err *Error) *Error { return err }

func TooLong(name string) bool { return len(strings.TrimSpace(name)) > MaxNameLength }

// MaxMessage bounds the message of a refusal, in bytes.
const MaxMessage = 2048

// CodeAlreadyApplied is the replay of a success whose answer is lost. Result.Version is the original's.
const CodeAlreadyApplied Code = "already_applied"

// Code is the stable name of a kind of refusal.
type Code string

// The kinds of refusal.
const (
	CodeInvalid         Code = "invalid"
	CodeUnauthenticated Code = "unauthenticated" // the token is unknown, revoked, expired or used up
	CodeForbidden       Code = "forbidden"
	CodeSuspended       Code = "tenant_suspended"
	CodeNotFound        Code = "not_found" // also for another tenant's object
	CodeNameTaken       Code = "name_taken"
	CodeInUse           Code = "in_use"
	CodeConflict        Code = "conflict"
	CodeVersionMismatch Code = "version_mismatch"
	CodeQuota           Code = "quota_exceeded"
	CodeKeyReused       Code = "idempotency_key_reused"
	CodeWouldLoseDisks  Code = "would_lose_disks"
	CodeProtected       Code = "protected"
	CodeNoCapacity      Code = "no_capacity"
	CodePoolDry         Code = "pool_dry"
	CodeWindowFull      Code = "window_full"
	CodeNotReady        Code = "not_ready" // before Genesis, or while the clock is stopped
	// CodeDuplicate and CodeStale say that this copy of the request did nothing,
	// though an earlier copy may have.
	CodeDuplicate Code = "duplicate_request"
	CodeStale     Code = "stale_request"
	// CodeOutdated says the same of an attempt whose Command.SentAfter is too old.
	CodeOutdated Code = "outdated"
)

// Error is a refusal.
type Error struct {
	Code Code `cbor:"1,keyasint"`
	// Edit counts from 1 to the edit at fault, and is 0 if no one edit is.
	Edit int `cbor:"2,keyasint,omitempty"`
	// Field is the path to the input at fault, within that edit, such as "rules[2].peer".
	Field   string `cbor:"3,keyasint,omitempty"`
	Message string `cbor:"4,keyasint"`
}

func (e *Error) Error() string { return e.Message }

func Refuse(code Code, field, format string, args ...any) *Error {
	return &Error{Code: code, Field: field, Message: fmt.Sprintf(format, args...)}
}

// Within puts the field of the error, if there is one, inside another.
func (e *Error) Within(field string) *Error {
	if e != nil {
		e.Field = field + "." + e.Field
	}
	return e
}

// NamesListed is how many objects a refusal names.
const NamesListed = 10

// ListNames names the first few of total objects.
func ListNames(names []string, total int) string {
	names = names[:min(len(names), NamesListed)]
	if total > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), total-len(names))
	}
	return strings.Join(names, ", ")
}
