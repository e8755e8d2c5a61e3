package h2

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const mostStreams = 100

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// pipes is a listener whose connections have no buffer, and so work under synctest.
type pipes struct {
	net.Listener
	dialled chan net.Conn
}

func (l pipes) Accept() (net.Conn, error) {
	if conn, open := <-l.dialled; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipes) Close() error {
	close(l.dialled)
	return nil
}

// screening refuses a request for /refused.
type screening struct{ http.HandlerFunc }

func (screening) Screen(_ context.Context, request Head) *Refusal {
	if request.Field(":path") != "/refused" {
		return nil
	}
	return &Refusal{Status: http.StatusTooManyRequests, Body: make([]byte, 7)}
}

func newServer(ctx context.Context, handler http.HandlerFunc) *http.Server {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate := must(x509.CreateCertificate(strings.NewReader(strings.Repeat("1", 64)), &x509.Certificate{}, &x509.Certificate{}, key.Public(), key))
	server := &http.Server{
		Handler: screening{handler}, ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: mostStreams, SendPingTimeout: 40 * time.Second, PingTimeout: 10 * time.Second, WriteByteTimeout: 20 * time.Second},
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, SessionTicketsDisabled: true},
		ErrorLog:  log.New(io.Discard, "", 0), BaseContext: func(net.Listener) context.Context { return ctx },
	}
	Configure(server)
	return server
}

func clientTLS() *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http2.NextProtoTLS}} //nolint:gosec // the test's own server
}

// A peer is a client that sends single frames, and words those that it gets.
type peer struct {
	*http2.Framer
	t       *testing.T
	server  *http.Server
	endBase context.CancelFunc
	// reading holds a value while the peer reads.
	reading chan struct{}

	mu    sync.Mutex
	heard []string
}

// withPeer runs a test on a new connection, and fails it if any goroutine outlives that connection.
func withPeer(t *testing.T, handler http.HandlerFunc, test func(*peer)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		base, endBase := context.WithCancel(context.Background())
		defer endBase()
		p := &peer{t: t, server: newServer(base, handler), endBase: endBase, reading: make(chan struct{}, 1)}
		listener := pipes{dialled: make(chan net.Conn)}
		go p.server.ServeTLS(listener, "", "") //nolint:errcheck // it ends when it is closed
		defer p.server.Close()
		near, far := net.Pipe()
		listener.dialled <- far
		socket := tls.Client(near, clientTLS())
		must(io.WriteString(socket, http2.ClientPreface))
		p.Framer = http2.NewFramer(socket, socket)
		p.ReadMetaHeaders, p.AllowIllegalWrites = hpack.NewDecoder(tableSize, nil), true
		p.reading <- struct{}{}
		go p.listen()
		p.hears("SETTINGS", "0 WINDOW_UPDATE 983041")
		test(p)
		_ = near.Close()
		time.Sleep(time.Minute)
	})
}

func (p *peer) listen() {
	for word := ""; word != "closed"; {
		p.reading <- <-p.reading
		word = describe(p.ReadFrame())
		p.mu.Lock()
		p.heard = append(p.heard, word)
		p.mu.Unlock()
	}
}

func describe(frame http2.Frame, err error) string {
	end := map[bool]string{true: " end"}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return fmt.Sprint(f.StreamID, " ", f.PseudoValue("status"), end[f.StreamEnded()])
	case *http2.DataFrame:
		return fmt.Sprint(f.StreamID, " DATA ", f.Length, end[f.StreamEnded()])
	case *http2.RSTStreamFrame:
		return fmt.Sprint(f.StreamID, f.ErrCode)
	case *http2.WindowUpdateFrame:
		return fmt.Sprint(f.StreamID, f.Type, f.Increment)
	case *http2.GoAwayFrame:
		return fmt.Sprint(f.Type, f.LastStreamID, f.ErrCode)
	}
	if err != nil {
		return "closed"
	}
	return frame.Header().Type.String()
}

// take returns the frames since the last call, once the server has nothing more to do.
func (p *peer) take() (heard []string) {
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	heard, p.heard = p.heard, nil
	return heard
}

func (p *peer) hears(want ...string) {
	p.t.Helper()
	if got := p.take(); !slices.Equal(got, want) {
		p.t.Errorf("the client got %q, and not %q", got, want)
	}
}

// ask begins a stream. fields are names and values in turn.
func (p *peer) ask(number uint32, method, path string, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk(append([]string{":method", method, ":scheme", "https", ":path", path}, fields...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true})
	}
	first := block.Next(frameSize)
	_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: number, BlockFragment: first, EndHeaders: block.Len() == 0, EndStream: method != http.MethodPost})
	for block.Len() > 0 {
		next := block.Next(frameSize)
		_ = p.WriteContinuation(number, block.Len() == 0, next)
	}
}

func (p *peer) setWindow(bytes uint32) {
	_ = p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: bytes})
}

func (p *peer) upload(number uint32, bytes int) {
	for piece := range slices.Chunk(make([]byte, bytes), frameSize) {
		_ = p.WriteData(number, false, piece)
	}
}
