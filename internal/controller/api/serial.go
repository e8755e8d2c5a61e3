package api

import (
	"context"
	"math/rand/v2"
	"net/http"
	"reflect"
	"strings"
	"time"

	"github.com/coder/websocket"
	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	openConsole = "open-console"
	// consoleSlots is shared out on each controller, so one token has at most 128 sessions there, and one tenant 192.
	consoleSlots = 384
	// consoleCost covers a session's goroutines, its buffers and its connection to the host.
	consoleCost = 256 << 10
)

// consoles is what a controller keeps for the serial consoles that it relays.
type consoles struct {
	slots *share.Budget
	run   uint64 // see state.ConsoleSession
}

func (s *Server) consoleRoutes() {
	s.consoles = consoles{share.NewBudget(consoleSlots), rand.Uint64()}
	o := op(openConsole, "GET "+tenantPath+"/vms/{vm}/console", members, "Open a VM's serial console, as a WebSocket")
	o.Description = "Offer the subprotocol " + client.ConsoleProtocol + ". A browser, which can set no header, also offers " + client.ConsoleTokenPrefix + "TOKEN. " +
		"Binary messages carry the port's bytes both ways, and each text message of the server's is a ConsoleEvent. " +
		"A request that asks for no upgrade opens nothing, and gets the refusal that an upgrade would."
	events := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.ConsoleEvent](), true, "")
	o.Responses = map[string]*huma.Response{
		"101": {Description: "The connection is a WebSocket.", Content: map[string]*huma.MediaType{"application/json": {Schema: events}}},
	}
	o.DefaultStatus = http.StatusNoContent
	route(s, o, s.console)
}

// takeOfferedToken lets a WebSocket's subprotocol stand for the header that a browser cannot set. The answer never repeats it.
func takeOfferedToken(h http.Header) {
	for offer := range strings.SplitSeq(strings.Join(h.Values("Sec-WebSocket-Protocol"), ","), ",") {
		secret, isToken := strings.CutPrefix(strings.TrimSpace(offer), client.ConsoleTokenPrefix)
		if isToken && h.Get("Authorization") == "" {
			h.Set("Authorization", "Bearer "+secret)
		}
	}
}

func (s *Server) console(ctx context.Context, in *struct {
	InTenant
	InVM
	Replay int64 `query:"replay" minimum:"0" maximum:"262144" doc:"How many bytes of earlier output to begin with."`
}) (*huma.StreamResponse, error) {
	c := callerOf(ctx)
	session := &consoleSession{caller: c, wanted: bulk.ConsoleRequest{Replay: in.Replay}}
	err := s.read(ctx, func(st *state.State) error {
		v, err := c.findVM(st, in.VM)
		if err != nil {
			return err
		}
		if refusal := st.CheckConsole(c.token, c.tenant, v.ID); refusal != nil {
			return refusal
		}
		session.wanted.VM, session.wanted.Disk = v.ID, v.Disk
		session.peer, err = s.diskHost(st, v.Host)
		if err != nil {
			return consoleHostDown(v)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := c.charge(consoleCost); err != nil {
		return nil, err
	}
	if !s.consoles.slots.Take(c.payer, 1) {
		return nil, fail(client.CodeInUse, "", "this controller relays as many consoles for you as it may: close one, or use another controller")
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		defer s.consoles.slots.Return(c.payer, 1)
		if !strings.EqualFold(out.Header("Upgrade"), "websocket") {
			out.SetStatus(http.StatusNoContent)
		} else if viewer := c.upgrade(); viewer != nil {
			session.run(ctx, viewer)
		}
	}}, nil
}

func consoleHostDown(v *state.VM) error {
	return fail(client.CodeHostUnreachable, "", "the host of VM %s is down, or lacks its store", v.Name)
}

// upgrade returns nil once it has answered a handshake that is not sound.
// It takes any origin, since no cookie stands for the token: a page that has the token may use it.
func (c *caller) upgrade() *websocket.Conn {
	if !c.answer.release() {
		return nil
	}
	c.answer.begun = true
	conn, _ := websocket.Accept(c.answer.ResponseWriter, c.request, &websocket.AcceptOptions{Subprotocols: []string{client.ConsoleProtocol}, InsecureSkipVerify: true})
	return conn
}

// lateEnd is how long after a session's end the trail must say when that was.
const lateEnd = time.Second

// logConsoleEnd tries at least once, and then until ctx ends. If the controller stops first, its next run logs the end. ended may be zero.
func (s *Server) logConsoleEnd(ctx context.Context, end state.CloseConsole, ended state.Time) {
	for began := time.Now(); ; {
		if time.Since(began) >= lateEnd {
			end.Ended = ended
		}
		attempt, cancel := context.WithTimeout(context.WithoutCancel(ctx), quorumTimeout)
		_, err := s.backend.Submit(attempt, &state.Command{CloseConsole: new(end)})
		cancel()
		if err == nil || pause.For(ctx, lateEnd) != nil {
			return
		}
	}
}

// awaitFresh is readFresh, repeated until there is a quorum. It returns nil if ctx ends first.
func (s *Server) awaitFresh(ctx context.Context) (fresh *state.State) {
	for s.readFresh(ctx, func(st *state.State) { fresh = st }) != nil {
		if pause.For(ctx, lateEnd) != nil {
			return nil
		}
	}
	return fresh
}

// endIfOpened follows an opening that got no answer, and that the log may have all the same.
func (s *Server) endIfOpened(ctx context.Context, open *state.OpenConsole) {
	st := s.awaitFresh(ctx)
	if st == nil {
		return
	}
	if v := st.FindVM(open.VM); v != nil && v.Console != nil && v.Console.Relay == open.Relay {
		s.logConsoleEnd(ctx, state.CloseConsole{Tenant: v.Tenant, VM: v.ID, Opened: v.Console.Opened, Why: "it never began, since its controller lost its quorum"}, 0)
	}
}

// EndLostConsoles puts in the trail the end of each session that this controller had when it last stopped.
func (s *Server) EndLostConsoles(ctx context.Context) {
	if st := s.awaitFresh(ctx); st != nil {
		for _, end := range st.LostConsoles(s.opts.Name, s.consoles.run) {
			s.logConsoleEnd(ctx, *end, 0)
		}
	}
}
