package client

import (
	"errors"
	"time"
)

// Code says what kind of error a request met. Codes are stable; messages are not.
type Code string

// The codes, with their HTTP statuses.
const (
	CodeMalformed       Code = "malformed"              // 400: the request cannot be parsed
	CodeUnauthorized    Code = "unauthorized"           // 401: no token, or an unknown, expired or revoked one
	CodeTokenSuspended  Code = "token_suspended"        // 401: the token does nothing now, but the operator may resume it
	CodeForbidden       Code = "forbidden"              // 403: the route or field is the operator's
	CodeSuspended       Code = "tenant_suspended"       // 403: the operator has suspended the tenant
	CodeNotFound        Code = "not_found"              // 404: missing, or another tenant's
	CodeWrongMethod     Code = "method_not_allowed"     // 405: the Allow header lists the path's methods
	CodeConflict        Code = "conflict"               // 409: not possible in the object's present state
	CodeNameTaken       Code = "name_taken"             // 409
	CodeInUse           Code = "in_use"                 // 409: something still refers to it
	CodeQuota           Code = "quota_exceeded"         // 409
	CodeNoCapacity      Code = "no_capacity"            // 409: no host has room
	CodeNoAddress       Code = "no_address"             // 409: every address is taken or waits for reuse
	CodeProtected       Code = "protected"              // 409: it would delete a protected VM, or that VM's data
	CodeWouldLoseDisks  Code = "would_lose_disks"       // 409: a disk cannot be copied, so only a move that discards it is possible
	CodeHostUnreachable Code = "host_unreachable"       // 409: the VM's host did not answer
	CodeVMFailed        Code = "vm_failed"              // 409: committed, but a VM did not come up
	CodeAlreadyApplied  Code = "already_applied"        // 409: committed by an earlier attempt, whose answer cannot be given again
	CodeNoHistory       Code = "no_history"             // 410: the history does not reach back to that moment
	CodeStale           Code = "precondition_failed"    // 412: If-Match names an older state
	CodeTooLarge        Code = "too_large"              // 413
	CodeInvalid         Code = "invalid"                // 422: a field has a bad value
	CodeKeyReused       Code = "idempotency_key_reused" // 422: the key was used for another request
	CodeOutdated        Code = "outdated"               // 428: send the attempt again with this answer's VersionHeader
	CodeOverloaded      Code = "overloaded"             // 429
	CodeWindowFull      Code = "window_full"            // 429: too many of the tenant's changes await enforcement
	CodeInternal        Code = "internal"               // 500
	CodeUnavailable     Code = "unavailable"            // 503: no quorum, or no controller answered
	CodeWaitTimeout     Code = "wait_timeout"           // 504: committed, but not yet enforced
)

// Settles reports whether a write's error is the answer to its idempotency key,
// and so to every attempt. The others say only that one attempt got no verdict.
func (c Code) Settles() bool {
	switch c {
	case CodeUnauthorized, CodeTokenSuspended, CodeUntrusted, CodeOutdated, CodeOverloaded, CodeInternal, CodeUnavailable:
		return false
	}
	return true
}

// Error is the body of every failed request, and the error that calls return.
type Error struct {
	Status    int     `json:"status" doc:"The HTTP status."`
	Code      Code    `json:"code" doc:"Stable; meant for programs."`
	Field     string  `json:"field,omitempty" doc:"The part of the request at fault, such as edits[2].add_rule.rule.cidr."`
	Line      int     `json:"line,omitempty" doc:"The line at fault, in a policy file."`
	Message   string  `json:"message" doc:"What is wrong, and what to do."`
	RequestID string  `json:"request_id,omitempty" doc:"Finds the request in the controller's log."`
	Change    *Change `json:"change,omitempty" doc:"With wait_timeout, vm_failed and already_applied: the change, which is committed."`

	// RetryAfter is how long the controller asked the caller to stay away.
	RetryAfter time.Duration `json:"-"`
	// InDoubt marks a write that may yet take effect, because an attempt got no
	// verdict. Repeating the call with the same IdempotencyKey settles it.
	InDoubt bool `json:"-"`

	cause   error
	foreign bool       // it came from a proxy
	unsent  bool       // no byte of the request left
	rest    *following // of a wait that goes on
}

func (e *Error) Error() string {
	if e.Field != "" {
		return e.Field + ": " + e.Message
	}
	return e.Message
}

// Unwrap returns the network or context error behind e, if there is one.
func (e *Error) Unwrap() error { return e.cause }

// GetStatus returns the HTTP status.
func (e *Error) GetStatus() int { return e.Status }

// CodeOf returns the code of the *Error in err's chain, or "".
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}
