package client

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// consoleServer is a controller that is reached through a pipe, and calls itself with each session.
type consoleServer func(*websocket.Conn)

type hijackable struct {
	*httptest.ResponseRecorder
	conn net.Conn
}

func (h hijackable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.conn, bufio.NewReadWriter(bufio.NewReader(h.conn), bufio.NewWriter(h.conn)), nil
}

func (serve consoleServer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Upgrade") == "" {
		return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
	}
	near, far := net.Pipe()
	w := hijackable{httptest.NewRecorder(), far}
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return nil, err
	}
	go serve(conn)
	return &http.Response{StatusCode: w.Code, Header: w.Header(), Body: near}, nil
}

func TestAConsoleEndsOnceItsControllerHasFallenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pings, gap = 10, 20 * time.Second
		controller := consoleServer(func(viewer *websocket.Conn) {
			ctx := viewer.CloseRead(t.Context())
			_ = wsjson.Write(ctx, viewer, ConsoleEvent{Opened: true})
			for range pings {
				time.Sleep(gap)
				_ = viewer.Ping(ctx)
			}
		})
		c, err := New(Config{Endpoints: []string{"https://controller"}, HTTPClient: &http.Client{Transport: controller}})
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		console, err := c.Tenant(Self).OpenConsole(t.Context(), "db", ConsoleOptions{})
		if err == nil {
			_, err = io.ReadAll(console)
		}
		if took := time.Since(began); CodeOf(err) != CodeUnavailable || took != pings*gap+consoleSilence {
			t.Errorf("the session ended after %v with %v", took, err)
		}
	})
}
