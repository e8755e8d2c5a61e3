package vms

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// A controller that is cut off hears of no revocation. So bytes pass only for consoleLease after it last asked a quorum.
	// An idle session is judged every consoleRecheck.
	consoleLease, consoleRecheck = time.Second, 250 * time.Millisecond
	// consoleInput is the most input that is on its way to a guest.
	consoleInput = 4 << 10
	// viewerPatience is how long a viewer may take to accept a message or to answer a ping, and viewerFarewell to accept the last message.
	viewerPatience, viewerFarewell = time.Minute, 5 * time.Second
	// Twice pingAfter is under the time for which balancers keep an idle connection, and for which the Go client bears silence.
	pingAfter = 10 * time.Second
)

// consoleSession relays one serial console between its viewer and its host. It holds one buffer each way, and logs none of their bytes.
type consoleSession struct {
	*frame.Caller
	peer   bulk.Peer
	wanted bulk.ConsoleRequest

	viewer *websocket.Conn
	host   io.ReadWriteCloser
	// leasedUntil is a time.Duration since the request began.
	leasedUntil atomic.Int64
	// taken says that the guest has the last input.
	taken chan struct{}
	// active says that the viewer has been sent something since this was last cleared.
	active atomic.Bool
}

func viewerLeft() error { return frame.Fail(client.CodeConflict, "", "its viewer has left") }

func hostLost() error {
	return frame.Fail(client.CodeHostUnreachable, "", "the controller has no connection to the VM's host, whose agent may be restarting: open the console again")
}

// run returns once the session has ended, and the trail says so.
func (s *consoleSession) run(ctx context.Context, viewer *websocket.Conn) {
	s.viewer, s.taken = viewer, make(chan struct{}, 1)
	viewer.SetReadLimit(-1) // A message is passed on in parts.
	open := &apply.OpenConsole{Tenant: s.Tenant, VM: s.wanted.VM, Relay: model.ConsoleRelay{Controller: s.Server.Opts.Name, Run: s.Server.Consoles.Run, Attempt: rand.Uint64()}}
	opened, err := s.Server.Submit(ctx, &apply.Command{OpenConsole: open})
	if err != nil {
		s.dismiss(whyEnded(err))
		if client.CodeOf(err) == client.CodeUnavailable {
			endIfOpened(ctx, s.Server, open)
		}
		return
	}
	s.wanted.Session = opened.Version

	var parts sync.WaitGroup
	defer parts.Wait()
	why := whyEnded(s.relay(ctx, &parts))
	parts.Go(func() { s.dismiss(why) })
	logConsoleEnd(ctx, s.Server, model.CloseConsole{Tenant: s.Tenant, VM: s.wanted.VM, Opened: opened.Version, Why: why.Message}, s.Server.Now())
}

func whyEnded(err error) *client.Error {
	if refusal, ok := errors.AsType[*model.Error](err); ok {
		return frame.FromState(refusal)
	}
	if why, ok := errors.AsType[*client.Error](err); ok {
		return why
	}
	return frame.Fail(client.CodeUnavailable, "", "the controller is stopping: open the console again")
}

// dismiss tells the viewer why the session has ended, and so ends the parts that wait for it.
func (s *consoleSession) dismiss(why *client.Error) {
	ctx, cancel := context.WithTimeout(context.Background(), viewerFarewell)
	defer cancel()
	if wsjson.Write(ctx, s.viewer, client.ConsoleEvent{Ended: why}) == nil {
		_ = s.viewer.Close(websocket.StatusNormalClosure, string(why.Code)) // The viewer may not answer.
	}
	_ = s.viewer.CloseNow() // It may be closed already.
}

// relay returns why the session has ended, once it has hung up on the host.
func (s *consoleSession) relay(ctx context.Context, parts *sync.WaitGroup) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if err := s.connect(ctx); err != nil {
		return err
	}
	defer s.host.Close()
	if s.tell(client.ConsoleEvent{Opened: true}) != nil {
		return viewerLeft()
	}
	for _, part := range []func(context.Context) error{s.passInput, s.passOutput, s.watchLease, s.watchViewer} {
		parts.Go(func() { end(part(ctx)) })
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s *consoleSession) connect(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*bulk.ConnectTimeout)
	defer cancel()
	s.host, err = s.peer.Stream(ctx, bulk.ConsolePath, s.wanted)
	switch {
	case err == nil:
		return nil
	case bulk.StatusOf(err) == http.StatusConflict:
		return frame.Fail(client.CodeConflict, "", "%v", err)
	}
	s.Server.Opts.Log.Warn("a host could not serve a console", "vm", s.wanted.VM, "err", err)
	return hostLost()
}

// judge says why the session may not go on in a state.
func (s *consoleSession) judge(st *store.View) error {
	token, refusal := s.TokenOf(st, false)
	if refusal != nil && refusal.Code == client.CodeUnavailable {
		return refusal
	}
	if token == nil {
		return frame.Fail(client.CodeUnauthorized, "", "its token has been revoked or has expired")
	}
	if refusal := st.CheckConsole(token, s.Tenant, s.wanted.VM); refusal != nil {
		return refusal
	}
	v := st.FindVM(s.wanted.VM)
	switch _, _, hostUp := st.DiskServer(v.Host); {
	case !v.HasConsoleSession(s.wanted.Session):
		return frame.Fail(client.CodeConflict, "", bulk.ConsoleTakenOver)
	case v.Disk != s.wanted.Disk:
		return frame.Fail(client.CodeConflict, "", "VM %s has been moved to another host, or has been given another disk: open the console again", v.Name)
	case !hostUp:
		return consoleHostDown(v)
	}
	return nil
}

// mayPass comes before any byte passes either way. Once the lease has lapsed, it waits for a quorum for as long as an election may take.
func (s *consoleSession) mayPass(ctx context.Context) (err error) {
	if asked := time.Since(s.Began); asked >= time.Duration(s.leasedUntil.Load()) {
		if s.Server.ReadFresh(ctx, func(*store.View) {}) != nil {
			return frame.Fail(client.CodeUnavailable, "", "the controller reaches no quorum, and so cannot tell that the token still holds: open the console again")
		}
		s.leasedUntil.Store(int64(asked + consoleLease))
	}
	s.Server.Backend.Peek(func(st *store.View) { err = s.judge(st) })
	return err
}

// watchLease ends a session in which nothing passes.
func (s *consoleSession) watchLease(ctx context.Context) error {
	for pause.For(ctx, consoleRecheck) == nil {
		if err := s.mayPass(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// watchViewer finds a viewer that has vanished from an idle session.
func (s *consoleSession) watchViewer(ctx context.Context) error {
	for pause.For(ctx, pingAfter) == nil {
		if !s.active.Swap(false) && patiently(s.viewer.Ping) != nil {
			return viewerLeft()
		}
	}
	return ctx.Err()
}

// patiently gives a call on the viewer's connection a context of its own. The end of the session's would close that before the farewell.
func patiently(call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), viewerPatience)
	defer cancel()
	return call(ctx)
}

func (s *consoleSession) tell(event client.ConsoleEvent) error {
	return patiently(func(ctx context.Context) error { return wsjson.Write(ctx, s.viewer, event) })
}

func (s *consoleSession) passOutput(ctx context.Context) error {
	for messages := json.NewDecoder(s.host); ; {
		var m bulk.ConsoleMessage
		lost := messages.Decode(&m)
		err := s.mayPass(ctx)
		switch {
		case err != nil:
			return err
		case lost != nil:
			return hostLost()
		case m.Ended != "":
			return frame.Fail(client.CodeConflict, "", "%s", m.Ended)
		case m.Taken > 0:
			select {
			case s.taken <- struct{}{}:
			default: // The host has answered twice.
			}
			err = s.tell(client.ConsoleEvent{Taken: m.Taken})
		default:
			err = patiently(func(ctx context.Context) error { return s.viewer.Write(ctx, websocket.MessageBinary, m.Data) })
		}
		if err != nil {
			return viewerLeft()
		}
		s.active.Store(true)
	}
}

// passInput takes text messages as it does binary ones, since that is what a browser sends for a string.
func (s *consoleSession) passInput(ctx context.Context) error {
	for buffer := make([]byte, consoleInput); ; {
		_, message, err := s.viewer.Reader(context.Background())
		for err == nil {
			var n int
			n, err = message.Read(buffer)
			if refusal := s.typeKeys(ctx, buffer[:n]); refusal != nil {
				return refusal
			}
		}
		if message == nil || !errors.Is(err, io.EOF) {
			return viewerLeft()
		}
	}
}

// typeKeys returns once the guest has them.
func (s *consoleSession) typeKeys(ctx context.Context, keys []byte) error {
	if err := s.mayPass(ctx); err != nil || len(keys) == 0 {
		return err
	}
	_ = json.NewEncoder(s.host).Encode(bulk.ConsoleMessage{Data: keys}) // passOutput learns why a host has hung up.
	select {
	case <-s.taken:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
