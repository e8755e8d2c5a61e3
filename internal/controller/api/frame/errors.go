package frame

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

var statuses = map[client.Code]int{
	client.CodeMalformed:       http.StatusBadRequest,
	client.CodeUnauthorized:    http.StatusUnauthorized,
	client.CodeTokenSuspended:  http.StatusUnauthorized,
	client.CodeForbidden:       http.StatusForbidden,
	client.CodeSuspended:       http.StatusForbidden,
	client.CodeNotFound:        http.StatusNotFound,
	client.CodeWrongMethod:     http.StatusMethodNotAllowed,
	client.CodeConflict:        http.StatusConflict,
	client.CodeNameTaken:       http.StatusConflict,
	client.CodeInUse:           http.StatusConflict,
	client.CodeQuota:           http.StatusConflict,
	client.CodeNoCapacity:      http.StatusConflict,
	client.CodeNoAddress:       http.StatusConflict,
	client.CodeProtected:       http.StatusConflict,
	client.CodeWouldLoseDisks:  http.StatusConflict,
	client.CodeHostUnreachable: http.StatusConflict,
	client.CodeVMFailed:        http.StatusConflict,
	client.CodeAlreadyApplied:  http.StatusConflict,
	client.CodeNoHistory:       http.StatusGone,
	client.CodeOutdated:        http.StatusPreconditionRequired,
	client.CodeStale:           http.StatusPreconditionFailed,
	client.CodeTooLarge:        http.StatusRequestEntityTooLarge,
	client.CodeInvalid:         http.StatusUnprocessableEntity,
	client.CodeKeyReused:       http.StatusUnprocessableEntity,
	client.CodeOverloaded:      http.StatusTooManyRequests,
	client.CodeWindowFull:      http.StatusTooManyRequests,
	client.CodeInternal:        http.StatusInternalServerError,
	client.CodeUnavailable:     http.StatusServiceUnavailable,
	client.CodeWaitTimeout:     http.StatusGatewayTimeout,
}

var stateCodes = map[model.Code]client.Code{
	model.CodeInvalid:         client.CodeInvalid,
	model.CodeUnauthenticated: client.CodeUnauthorized,
	model.CodeForbidden:       client.CodeForbidden,
	model.CodeSuspended:       client.CodeSuspended,
	model.CodeNotFound:        client.CodeNotFound,
	model.CodeNameTaken:       client.CodeNameTaken,
	model.CodeInUse:           client.CodeInUse,
	model.CodeConflict:        client.CodeConflict,
	model.CodeVersionMismatch: client.CodeStale,
	model.CodeQuota:           client.CodeQuota,
	model.CodeKeyReused:       client.CodeKeyReused,
	model.CodeProtected:       client.CodeProtected,
	model.CodeWouldLoseDisks:  client.CodeWouldLoseDisks,
	model.CodeNoCapacity:      client.CodeNoCapacity,
	model.CodePoolDry:         client.CodeNoAddress,
	model.CodeWindowFull:      client.CodeWindowFull,
	model.CodeNotReady:        client.CodeUnavailable,
	model.CodeDuplicate:       client.CodeUnavailable,
	model.CodeStale:           client.CodeUnavailable,
}

func Fail(code client.Code, field, format string, args ...any) *client.Error {
	return &client.Error{Status: statuses[code], Code: code, Field: clip(field, model.MaxTextLength), Message: clip(fmt.Sprintf(format, args...), model.MaxMessage)}
}

// clip bounds text that may quote the request, since a refusal can be logged as its key's answer.
func clip(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit], "") + "..."
}

// Missing is the one answer for an object that does not exist and for another tenant's.
func Missing(kind, ref string) *client.Error {
	return Fail(client.CodeNotFound, strings.ToLower(kind), "there is no %s %.80q: list them to see their names and ids", kind, ref)
}

func NoQuorum() *client.Error {
	return Fail(client.CodeUnavailable, "", "this controller cannot reach a majority of the controllers: try another, or retry; repeat a write with the same Idempotency-Key")
}

func Starting() *client.Error {
	return Fail(client.CodeUnavailable, "", "the cluster is still starting: try again")
}

// FromState words the state machine's refusal for the API.
func FromState(e *model.Error) *client.Error {
	code, known := stateCodes[e.Code]
	if !known {
		code = client.Code(e.Code) // it has the same name here, or was settled from here
	}
	return Fail(code, stateFields.Replace(e.Field), "%s", e.Message)
}

// stateFields renames the fields that the API calls otherwise.
var stateFields = strings.NewReplacer("peer_list", "peer_list", "peer", "peer_group", "quotas", "quota")

// Under puts an error's field inside another.
func Under(outer string, e *client.Error) *client.Error {
	e.Field = strings.Trim(outer+"."+e.Field, ".")
	return e
}

// refused makes err fit to send: it gives it a request id and headers, and counts and logs it.
func (c *Caller) refused(err error) *client.Error {
	level := slog.LevelInfo
	e, ok := errors.AsType[*client.Error](err)
	if refusal, isState := errors.AsType[*model.Error](err); isState {
		e = FromState(refusal)
	} else if !ok {
		e = Fail(client.CodeInternal, "", "the controller met an error of its own: give the operator the request id")
		level = slog.LevelError
	}
	if c.Attempt != nil && c.Attempt.cutShort { // an earlier attempt may have been applied, so this is no verdict
		e = Fail(client.CodeUnavailable, "", "the request's body is cut short, or took over %v to arrive: send it again with the same %s", bodyTime, keyHeader)
	}
	e.RequestID = rand.Text()[:16]
	switch e.Status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		c.header.Set("Retry-After", "1")
	case http.StatusUnauthorized:
		c.header.Set("WWW-Authenticate", "Bearer")
	case http.StatusGatewayTimeout:
		level = slog.LevelDebug // clients wait in short steps, so this is routine
	}
	s := c.Server
	s.Metrics.refusals.WithLabelValues(string(e.Code)).Inc()
	if ctx := context.Background(); s.Opts.Log.Enabled(ctx, level) && (level == slog.LevelError || s.logBudget.Allow()) {
		s.Opts.Log.Log(ctx, level, "request refused", "request_id", e.RequestID, "route", c.Request.Pattern,
			"from", c.Request.RemoteAddr, "tenant", c.account(), "code", e.Code, "error", err.Error())
	}
	return e
}

func (c *Caller) writeError(err error) {
	e, w := c.refused(err), &c.Answer
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(e.Status)
	_ = marshal(w, e) // the client has gone
}

// huma takes the form of its own errors from package variables.
func init() {
	huma.DefaultArrayNullable = false
	huma.NewError = func(_ int, message string, details ...error) huma.StatusError {
		return fromHuma(message, details)
	}
	huma.NewErrorWithContext = func(ctx huma.Context, _ int, message string, details ...error) huma.StatusError {
		return CallerOf(ctx.Context()).refused(fromHuma(message, details))
	}
}

// fromHuma words what huma found wrong before a handler ran.
func fromHuma(message string, details []error) *client.Error {
	for _, err := range details {
		if d, ok := errors.AsType[*huma.ErrorDetail](err); ok {
			if d.Location != "body" {
				_, name, _ := strings.Cut(d.Location, ".")
				return Fail(client.CodeInvalid, fmt.Sprintf("%.80s", name), "%.200s", d.Message)
			}
			field, problem, found := strings.Cut(d.Message, fieldMark)
			if !found {
				return Fail(client.CodeMalformed, "", "%s", d.Message)
			}
			return Fail(client.CodeInvalid, field, "%s", problem)
		}
	}
	return Fail(client.CodeMalformed, "", "%s", message)
}
