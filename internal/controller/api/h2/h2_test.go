package h2

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// routes answers /N with so many bytes.
func routes(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/wait":
		<-r.Context().Done()
	case "/read":
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
	case "/echo":
		w.Header()["Echo"] = r.Header["Echo"]
		_, _ = io.Copy(w, r.Body)
	case "/abort":
		_, _ = w.Write(make([]byte, mostHeld+1))
		panic(http.ErrAbortHandler)
	case "/refused":
		w.WriteHeader(http.StatusConflict)
	case "/parts":
		_, _ = w.Write(make([]byte, 1))
		_ = w.(Ender).End(make([]byte, 20000), nil, make([]byte, 3), nil)
	case "/hurried":
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = w.Write(make([]byte, mostHeld+1))
	default:
		_, _ = w.Write(make([]byte, must(strconv.Atoi(r.URL.Path[1:]))))
	}
}

func TestBodiesOfEverySizeShareAConnection(t *testing.T) {
	server, listener := newServer(t.Context(), routes), must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	server.ReadTimeout, server.HTTP2.WriteByteTimeout = time.Hour, time.Hour
	go server.ServeTLS(listener, "", "") //nolint:errcheck // it ends when it is closed
	defer server.Close()
	client := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}}
	var callers sync.WaitGroup
	for seed := range byte(16) {
		callers.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			for random, i := rand.New(source), 0; i < 20; i++ {
				sent, header := make([]byte, random.IntN(1<<random.IntN(23))), strings.Repeat("~", 1+random.IntN(1<<random.IntN(16)))
				must(source.Read(sent))
				request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+listener.Addr().String()+"/echo", bytes.NewReader(sent)))
				request.Header["Echo"] = []string{header, "again"}
				answer := must(client.Do(request)) //nolint:bodyclose // it is, below
				if abandons := random.IntN(5) == 0; !abandons && !bytes.Equal(must(io.ReadAll(answer.Body)), sent) {
					t.Errorf("seed %d: a body of %d bytes came back changed", seed, len(sent))
				}
				_ = answer.Body.Close()
				if answer.ProtoMajor != 2 || !slices.Equal(answer.Header["Echo"], request.Header["Echo"]) {
					t.Errorf("seed %d: over %s, a header of %d bytes came back changed", seed, answer.Proto, len(header))
				}
			}
		})
	}
	callers.Wait()
}

func TestFramesGetTheirAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		send func(*peer)
		want string
	}{
		"a small answer":  {func(p *peer) { p.ask(1, "GET", "/10") }, "1 200, 1 DATA 10 end"},
		"a large answer":  {func(p *peer) { p.ask(1, "GET", "/20000") }, "1 200, 1 DATA 16384, 1 DATA 3616, 1 DATA 0 end"},
		"last parts":      {func(p *peer) { p.ask(1, "GET", "/parts") }, "1 200, 1 DATA 1, 1 DATA 16384, 1 DATA 3616, 1 DATA 3 end"},
		"a refusal":       {func(p *peer) { p.ask(1, "GET", "/refused") }, "1 429, 1 DATA 7 end"},
		"a refused body":  {func(p *peer) { p.ask(1, "POST", "/refused"); p.upload(1, 1) }, "1 429, 1 DATA 7 end, 1 NO_ERROR"},
		"no room for one": {func(p *peer) { p.setWindow(6); p.ask(1, "GET", "/refused") }, "SETTINGS, 1 409 end"},
		"HEAD":            {func(p *peer) { p.ask(1, "HEAD", "/10") }, "1 200 end"},
		"a panic":         {func(p *peer) { p.ask(1, "GET", "/abort") }, "1 200, 1 DATA 4097, 1 INTERNAL_ERROR"},
		"an unread body":  {func(p *peer) { p.ask(1, "POST", "/0", "expect", "100-continue") }, "1 200 end, 1 NO_ERROR"},
		"a wanted body":   {func(p *peer) { p.ask(1, "POST", "/read", "expect", "100-Continue") }, "1 100"},
		"a ping":          {func(p *peer) { _ = p.WritePing(false, [8]byte{}) }, "PING"},
		"long headers": {func(p *peer) {
			p.ask(1, "GET", "/0", "a", strings.Repeat("a", 60<<10), "b", strings.Repeat("a", 5<<10))
		}, "1 431, 1 DATA 36 end"},
		"no path":        {func(p *peer) { p.ask(1, "GET", "") }, "1 PROTOCOL_ERROR"},
		"a capital":      {func(p *peer) { p.ask(1, "GET", "/0", "Echo", "x") }, "1 PROTOCOL_ERROR"},
		"HTTP/1's":       {func(p *peer) { p.ask(1, "POST", "/0", "transfer-encoding", "chunked") }, "1 PROTOCOL_ERROR"},
		"two lengths":    {func(p *peer) { p.ask(1, "POST", "/0", "content-length", "1", "content-length", "2") }, "1 PROTOCOL_ERROR"},
		"a long body":    {func(p *peer) { p.ask(1, "POST", "/read", "content-length", "1"); p.upload(1, 2) }, "1 PROTOCOL_ERROR"},
		"a short body":   {func(p *peer) { p.ask(1, "POST", "/read", "content-length", "1"); _ = p.WriteData(1, true, nil) }, "1 PROTOCOL_ERROR"},
		"a late body":    {func(p *peer) { p.ask(1, "GET", "/wait"); p.upload(1, 1) }, "1 STREAM_CLOSED"},
		"a vast window":  {func(p *peer) { p.ask(1, "GET", "/wait"); _ = p.WriteWindowUpdate(1, 1<<31-1) }, "1 FLOW_CONTROL_ERROR"},
		"an even stream": {func(p *peer) { p.ask(2, "GET", "/0") }, "GOAWAY 0 PROTOCOL_ERROR, closed"},
		"no stream":      {func(p *peer) { p.upload(1, 1) }, "GOAWAY 0 PROTOCOL_ERROR, closed"},
		"a vast frame":   {func(p *peer) { _ = p.WriteData(1, false, make([]byte, frameSize+1)) }, "GOAWAY 0 FRAME_SIZE_ERROR, closed"},
		"past a window":  {func(p *peer) { p.ask(1, "POST", "/wait"); p.upload(1, bodyWindow+1) }, "0 WINDOW_UPDATE 1048576, GOAWAY 1 FLOW_CONTROL_ERROR, closed"},
		"a slow body":    {func(p *peer) { p.ask(1, "POST", "/read"); time.Sleep(p.server.ReadTimeout) }, "1 400 end, 1 NO_ERROR"},
		"a stop":         {func(p *peer) { p.ask(1, "GET", "/wait"); p.endBase() }, "1 200 end"},
	} {
		t.Run(name, func(t *testing.T) {
			withPeer(t, routes, func(p *peer) {
				c.send(p)
				p.hears(strings.Split(c.want, ", ")...)
			})
		})
	}
}

func TestAStreamWithNoWindowHoldsUpNoOther(t *testing.T) {
	withPeer(t, routes, func(p *peer) {
		p.setWindow(0)
		p.ask(1, "GET", "/10")
		p.hears("SETTINGS", "1 200")
		p.ask(3, "GET", "/10")
		_ = p.WriteWindowUpdate(3, 10)
		p.hears("3 200", "3 DATA 10 end")
		p.setWindow(4)
		p.hears("SETTINGS", "1 DATA 4")

		p.ask(5, "GET", "/hurried")
		time.Sleep(time.Second)
		p.hears("5 200", "5 DATA 4", "5 INTERNAL_ERROR")
		time.Sleep(p.server.HTTP2.WriteByteTimeout)
		p.hears("1 INTERNAL_ERROR")
	})
}

func TestAnswersWaitInOrderForTheConnectionsWindow(t *testing.T) {
	withPeer(t, routes, func(p *peer) {
		p.ask(1, "GET", fmt.Sprint("/", firstWindow))
		for number := uint32(3); number <= 9; number += 2 {
			p.take()
			p.ask(number, "GET", "/10")
		}
		p.hears()
		_ = p.WriteRSTStream(3, http2.ErrCodeCancel)
		p.hears("5 200", "7 200", "9 200")
		_ = p.WriteWindowUpdate(0, 25)
		p.hears("5 DATA 10 end", "7 DATA 10 end", "9 DATA 5")
	})
}

func TestBodiesThatNobodyReadsGiveTheirWindowBack(t *testing.T) {
	withPeer(t, routes, func(p *peer) {
		for number := uint32(1); number < 9; number += 2 {
			p.ask(number, "POST", "/wait")
			p.upload(number, bodyWindow/2)
			_ = p.WriteRSTStream(number, http2.ErrCodeCancel)
			p.upload(number, bodyWindow/4)
			p.hears("0 WINDOW_UPDATE 524288", "0 WINDOW_UPDATE 262144")
		}
	})
}

func TestResetStreamsStartOnlySoManyHandlers(t *testing.T) {
	for resets, want := range map[bool]int32{false: mostStreams, true: 2 * mostStreams} {
		var started atomic.Int32
		withPeer(t, func(http.ResponseWriter, *http.Request) {
			started.Add(1)
			time.Sleep(time.Second)
		}, func(p *peer) {
			for i := range uint32(5 * mostStreams) {
				p.ask(2*i+1, "GET", "/")
				if resets {
					_ = p.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
				}
			}
			if refused := len(p.take()); started.Load() != want || refused != int(5*mostStreams-want) {
				t.Errorf("with resets %v, %d handlers started and %d streams were refused", resets, started.Load(), refused)
			}
		})
	}
}

func TestAClientThatReadsNothingIsCutOff(t *testing.T) {
	for name, send := range map[string]func(*peer){
		"in time": func(p *peer) {
			p.ask(1, "GET", "/60000")
			time.Sleep(p.server.HTTP2.WriteByteTimeout + watchEvery)
		},
		"at once in a flood": func(p *peer) {
			for range 3 * mostUnsent / 9 {
				_ = p.WriteSettings()
			}
		},
	} {
		withPeer(t, routes, func(p *peer) {
			<-p.reading
			began := time.Now()
			send(p)
			p.take()
			if p.WriteSettings() == nil || name != "in time" && time.Since(began) > 0 {
				t.Errorf("it was not cut off %s", name)
			}
			p.reading <- struct{}{}
		})
	}
}

func TestASilentClientIsPingedAndThenCutOff(t *testing.T) {
	withPeer(t, routes, func(p *peer) {
		limits := p.server.HTTP2
		p.ask(1, "GET", "/wait")
		for range 5 {
			time.Sleep(limits.SendPingTimeout + watchEvery)
			p.hears("PING")
			_ = p.WritePing(true, [8]byte{})
		}
		time.Sleep(limits.SendPingTimeout + limits.PingTimeout + watchEvery)
		if got := slices.Compact(p.take()); !slices.Equal(got, []string{"PING", "closed"}) {
			t.Errorf("the client got %q", got)
		}
	})
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	withPeer(t, routes, func(p *peer) {
		for range 4 {
			time.Sleep(p.server.IdleTimeout / 4)
			_ = p.WritePing(true, [8]byte{})
		}
		p.hears()
		time.Sleep(watchEvery)
		p.hears("GOAWAY 0 NO_ERROR", "closed")
	})
}

func TestAShutdownLetsOpenRequestsFinish(t *testing.T) {
	withPeer(t, routes, func(p *peer) {
		p.ask(1, "POST", "/read")
		p.hears()
		stopped := make(chan error)
		go func() { stopped <- p.server.Shutdown(context.Background()) }()
		p.hears("GOAWAY 1 NO_ERROR")
		p.ask(3, "GET", "/0")
		p.hears("3 REFUSED_STREAM")
		_ = p.WriteData(1, true, nil)
		p.hears("1 200 end", "closed")
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
}
