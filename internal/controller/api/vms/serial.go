package vms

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
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// consoleSlots is shared out on each controller, so one token has at most 128 sessions there, and one tenant 192.
	consoleSlots = 384
	// consoleCost covers a session's goroutines, its buffers and its connection to the host.
	consoleCost = 256 << 10
)

func (s routes) consoleRoutes() {
	s.Consoles = frame.Consoles{Slots: share.NewBudget(consoleSlots), Run: rand.Uint64()}
	o := frame.Op(frame.OpenConsole, "GET "+frame.TenantPath+"/vms/{vm}/console", frame.Members, "Open a VM's serial console, as a WebSocket")
	o.Description = "Offer the subprotocol " + client.ConsoleProtocol + ". A browser, which can set no header, also offers " + client.ConsoleTokenPrefix + "TOKEN. " +
		"Binary messages carry the port's bytes both ways, and each text message of the server's is a ConsoleEvent. " +
		"A request that asks for no upgrade opens nothing, and gets the refusal that an upgrade would."
	events := s.Huma.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.ConsoleEvent](), true, "")
	o.Responses = map[string]*huma.Response{
		"101": {Description: "The connection is a WebSocket.", Content: map[string]*huma.MediaType{"application/json": {Schema: events}}},
	}
	o.DefaultStatus = http.StatusNoContent
	frame.Route(s.Server, o, s.console)
}

func (s routes) console(ctx context.Context, in *struct {
	frame.InTenant
	view.InVM
	Replay int64 `query:"replay" minimum:"0" maximum:"262144" doc:"How many bytes of earlier output to begin with."`
}) (*huma.StreamResponse, error) {
	c := frame.CallerOf(ctx)
	session := &consoleSession{Caller: c, wanted: bulk.ConsoleRequest{Replay: in.Replay}}
	err := s.Read(ctx, func(st *store.View) error {
		v, err := view.FindVM(c, st, in.VM)
		if err != nil {
			return err
		}
		if refusal := st.CheckConsole(c.Token, c.Tenant, v.ID); refusal != nil {
			return refusal
		}
		session.wanted.VM, session.wanted.Disk = v.ID, v.Disk
		session.peer, err = diskHost(s.Server, st, v.Host)
		if err != nil {
			return consoleHostDown(v)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := c.Charge(consoleCost); err != nil {
		return nil, err
	}
	if !s.Consoles.Slots.Take(c.Payer, 1) {
		return nil, frame.Fail(client.CodeInUse, "", "this controller relays as many consoles for you as it may: close one, or use another controller")
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		defer s.Consoles.Slots.Return(c.Payer, 1)
		if !strings.EqualFold(out.Header("Upgrade"), "websocket") {
			out.SetStatus(http.StatusNoContent)
		} else if viewer := upgrade(c); viewer != nil {
			session.run(ctx, viewer)
		}
	}}, nil
}

func consoleHostDown(v *model.VM) error {
	return frame.Fail(client.CodeHostUnreachable, "", "the host of VM %s is down, or lacks its store", v.Name)
}

// upgrade returns nil once it has answered a handshake that is not sound.
// It takes any origin, since no cookie stands for the token: a page that has the token may use it.
func upgrade(c *frame.Caller) *websocket.Conn {
	if !c.Answer.Release() {
		return nil
	}
	c.Answer.Begun = true
	conn, _ := websocket.Accept(c.Answer.ResponseWriter, c.Request, &websocket.AcceptOptions{Subprotocols: []string{client.ConsoleProtocol}, InsecureSkipVerify: true})
	return conn
}

// lateEnd is how long after a session's end the trail must say when that was.
const lateEnd = time.Second

// logConsoleEnd tries at least once, and then until ctx ends. If the controller stops first, its next run logs the end. ended may be zero.
func logConsoleEnd(ctx context.Context, s *frame.Server, end model.CloseConsole, ended model.Time) {
	for began := time.Now(); ; {
		if time.Since(began) >= lateEnd {
			end.Ended = ended
		}
		attempt, cancel := context.WithTimeout(context.WithoutCancel(ctx), frame.QuorumTimeout)
		_, err := s.Backend.Submit(attempt, &apply.Command{CloseConsole: new(end)})
		cancel()
		if err == nil || pause.For(ctx, lateEnd) != nil {
			return
		}
	}
}

// awaitFresh is ReadFresh, repeated until there is a quorum. It returns nil if ctx ends first.
func awaitFresh(ctx context.Context, s *frame.Server) (fresh *store.View) {
	for s.ReadFresh(ctx, func(st *store.View) { fresh = st }) != nil {
		if pause.For(ctx, lateEnd) != nil {
			return nil
		}
	}
	return fresh
}

// endIfOpened follows an opening that got no answer, and that the log may have all the same.
func endIfOpened(ctx context.Context, s *frame.Server, open *apply.OpenConsole) {
	st := awaitFresh(ctx, s)
	if st == nil {
		return
	}
	if v := st.FindVM(open.VM); v != nil && v.Console != nil && v.Console.Relay == open.Relay {
		logConsoleEnd(ctx, s, model.CloseConsole{Tenant: v.Tenant, VM: v.ID, Opened: v.Console.Opened, Why: "it never began, since its controller lost its quorum"}, 0)
	}
}

// EndLostConsoles puts in the trail the end of each session that this controller had when it last stopped.
func EndLostConsoles(ctx context.Context, s *frame.Server) {
	if st := awaitFresh(ctx, s); st != nil {
		for _, end := range st.LostConsoles(s.Opts.Name, s.Consoles.Run) {
			logConsoleEnd(ctx, s, *end, 0)
		}
	}
}
