package frame

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

const DiskMediaType = "application/octet-stream"

// streamsBody reports whether a route's handler reads the body itself.
func streamsBody(o *huma.Operation) bool {
	return o.RequestBody != nil && o.RequestBody.Content[DiskMediaType] != nil
}

// access says who may call a route.
type access string

const (
	Operators         access = "operator"
	Members           access = "tenant"  // operators, and tenants for what is their own
	SigningIn         access = "sign-in" // members, and whoever has a sign-in link
	JoiningHosts      access = "host-join"
	JoiningController access = "controller-join"
	Public            access = "public" // it tells a stranger nothing about the cluster
)

// accessKey is the OpenAPI extension that records a route's access.
const accessKey = "x-palisade-access"

// TenantPath begins the routes about one tenant.
const TenantPath = "/v1/tenants/{tenant}"

// Op declares a route, given as "METHOD /path".
func Op(name, pattern string, who access, summary string) huma.Operation {
	method, path, _ := strings.Cut(pattern, " ")
	o := huma.Operation{
		OperationID: name, Method: method, Path: path, Summary: summary,
		Extensions:   map[string]any{accessKey: who},
		MaxBodyBytes: maxBody,
		// The schema check would decode each body a second time, and refuse
		// spellings such as "TCP" or 443. Handlers and the state machine check every field.
		SkipValidateBody: true,
	}
	if who != Public {
		o.Security = []map[string][]string{{"token": {}}}
	}
	return o
}

// Route registers a handler. It runs only for a caller that the operation admits: see CallerOf.
func Route[I, O any](s *Server, o huma.Operation, handle func(context.Context, *I) (*O, error)) {
	huma.Register(s.Huma, o, func(ctx context.Context, in *I) (*O, error) {
		out, err := handle(ctx, in)
		if err != nil {
			c := CallerOf(ctx)
			if refusal, ok := errors.AsType[*model.Error](err); ok {
				err = FromState(refusal)
			}
			return nil, c.refused(c.makeRefusalFinal(c.settle(err)))
		}
		return out, nil
	})
}

// adapter puts the gatekeeper before every route that huma registers, so that none can be left open by omission.
type adapter struct{ *Server }

func (a adapter) Handle(o *huma.Operation, handle func(huma.Context)) {
	who := o.Extensions[accessKey].(access)
	hasTenant := strings.HasPrefix(o.Path, TenantPath)
	keyed := slices.ContainsFunc(o.Parameters, func(p *huma.Param) bool { return p.Name == keyHeader })
	waits := strings.HasSuffix(o.Path, "/changes/{version}")
	tasks := tasksOpening(o.OperationID)
	var bodyLimit int64
	if o.RequestBody != nil {
		bodyLimit, o.MaxBodyBytes = o.MaxBodyBytes, -1 // receive enforces it
	}
	a.serve(o.Method+" "+o.Path, func(c *Caller) error {
		r := c.Request
		if keyed {
			if err := c.beginAttempt(); err != nil {
				return err
			}
		}
		if o.OperationID == OpenConsole {
			takeOfferedToken(r.Header)
		}
		if err := c.admit(who, hasTenant); err != nil {
			if client.CodeOf(err) == client.CodeNotFound { // the tenant may exist for another attempt
				return c.settleUnread(err)
			}
			return err
		}
		if err := c.payFirst(keyed, waits, streamsBody(o)); err != nil {
			return err
		}
		if c.Token != nil && c.Token.ReadOnly && !reads(o) {
			return Fail(client.CodeForbidden, "", "this token is read-only, and can neither change anything, nor send packets, nor read a backup, a key, a disk or a console")
		}
		if c.Token != nil && c.Token.CheckTask(tasks) != nil {
			return FromState(c.Token.CheckTask(tasks))
		}
		if len(r.Header.Get(keyHeader)) > model.MaxTextLength {
			return Fail(client.CodeInvalid, "idempotency_key", "an idempotency key can be at most %d bytes long", model.MaxTextLength)
		}
		if keyed {
			if err := a.Writes.Shuts(c.account(), uint64(c.Token.ID)); err != nil && !c.inDoubt() {
				return c.gotNoTurn(err)
			}
		}
		if c.Token != nil {
			growStack() // only now, since it has been charged for
		}
		if err := checkParameters(o.Parameters, r); err != nil {
			return err
		}
		if !streamsBody(o) {
			if err := c.receive(bodyLimit); err != nil {
				return err
			}
		}
		// The API speaks only JSON, whatever a tool such as curl calls it.
		delete(r.Header, "Content-Type")
		delete(r.Header, "Accept")
		handle(exchange{humago.NewContext(o, r, &c.Answer), context.WithValue(r.Context(), CallerKey{}, c)})
		return nil
	})
}

// reads reports whether a read-only token may call a route. A backup holds the cluster's keys, a disk its guest's,
// and a console's log whatever the guest has echoed in a session. The state lets a token revoke only itself.
func reads(o *huma.Operation) bool {
	return o.Method == http.MethodGet && !slices.Contains([]string{"backup", "get-snapshot-key", "export-disk", "export-kept-disk", "get-console-log"}, o.OperationID) ||
		slices.Contains([]string{"plan-policy", "check-change", "preview-change", "digest-seed", "revoke-token", "create-sign-in-link", "sign-in", "sign-out"}, o.OperationID)
}

// growStack has the stack that a handler needs made now, while there are few frames to move.
//
//go:noinline
func growStack() {
	var room [8 << 10]byte
	runtime.KeepAlive(&room)
}

func (s *Server) newCaller(w http.ResponseWriter, r *http.Request) *Caller {
	c := &Caller{Server: s, Request: r, header: w.Header(), Began: time.Now(), intake: intakeIn(r.Context())}
	c.Unread = c.intake.unread(c.Began)
	c.Answer = answer{ResponseWriter: w, caller: c, status: http.StatusOK}
	return c
}

// serve is the one way to the mux, so that every answer is charged for and has a deadline.
func (s *Server) serve(pattern string, handle func(*Caller) error) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		c := s.newCaller(w, r)
		defer c.refund()
		defer c.EndTurn()
		if err := handle(c); err != nil {
			c.writeError(c.makeRefusalFinal(err))
		}
		c.settleTime()
		c.Answer.finish()
	})
}

// servePublic is serve for a plain handler that needs no token, and does not answer from the state.
func (s *Server) servePublic(pattern string, handler http.Handler) {
	s.serve(pattern, func(c *Caller) error {
		err := c.admit(Public, false)
		if err == nil {
			handler.ServeHTTP(&c.Answer, c.Request)
		}
		return err
	})
}

// exchange gives huma the caller's context with no copy of the request, and leaves read deadlines to the server's ReadTimeout.
// On HTTP/2, each one that huma set would be a message to the goroutine that a whole connection shares.
type exchange struct {
	humaContext
	ctx context.Context
}

type humaContext = huma.Context

func (e exchange) Context() context.Context { return e.ctx }

func (exchange) SetReadDeadline(time.Time) error { return nil }

func (e exchange) Unwrap() huma.Context { return e.humaContext }

func (s *Server) noRoute(c *Caller) error {
	r := c.Request
	if allow := s.methodsFor(r); allow != "" {
		c.header.Set("Allow", allow)
		return Fail(client.CodeWrongMethod, "", "%.100q does not take %.10s, only %s", r.URL.Path, r.Method, allow)
	}
	return Fail(client.CodeNotFound, "", "there is no route %.10s %.100q: /openapi.json lists the routes", r.Method, r.URL.Path)
}

// methodsFor lists the methods that have a route at r's path. The mux's own 405 is not JSON.
func (s *Server) methodsFor(r *http.Request) string {
	methods := []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}
	return strings.Join(slices.DeleteFunc(methods, func(method string) bool {
		_, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL})
		return pattern == "/"
	}), ", ")
}

// Reply is a JSON answer.
type Reply[T any] struct{ Body T }

// InTenant is the input that every route under TenantPath shares. caller.tenant is its resolved form.
type InTenant struct {
	Tenant string `path:"tenant" doc:"An id, a name, or self."`
}

// Keyed is the input of every write.
type Keyed struct {
	IdempotencyKey string `header:"Idempotency-Key" doc:"A request repeated with the same key gets the first answer again, be it a refusal, and changes nothing."`
	SentAfter      string `header:"Palisade-Version" doc:"This header of a recent answer, or 0 to be told one. It stops an attempt whose key may have been forgotten."`
	InDoubt        string `header:"Palisade-In-Doubt" doc:"true if an earlier attempt with this key got no answer. An overloaded controller then lets this one wait for its turn."`
}

const OpenConsole = "open-console"

// takeOfferedToken lets a WebSocket's subprotocol stand for the header that a browser cannot set. The answer never repeats it.
func takeOfferedToken(h http.Header) {
	for offer := range strings.SplitSeq(strings.Join(h.Values("Sec-WebSocket-Protocol"), ","), ",") {
		secret, isToken := strings.CutPrefix(strings.TrimSpace(offer), client.ConsoleTokenPrefix)
		if isToken && h.Get("Authorization") == "" {
			h.Set("Authorization", "Bearer "+secret)
		}
	}
}
