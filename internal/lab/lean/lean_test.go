package lean

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

func serve(t *testing.T, handler http.HandlerFunc) (*httptest.Server, *Transport) {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2, server.Config.HTTP2 = true, &http.HTTP2Config{MaxConcurrentStreams: 8, MaxReceiveBufferPerStream: 20_000}
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server, &Transport{TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, Dial: new(net.Dialer).DialContext, Silence: time.Minute}
}

func post(ctx context.Context, transport *Transport, url, header, body string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	request.Header.Set("Echo-Me", header)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", response.Header.Get("Echo-Me"), " ", string(answer)), err
}

func TestMoreRequestsThanAConnectionTakesEachGetTheirOwnAnswer(t *testing.T) {
	const calls = 30
	var arrived, done sync.WaitGroup
	arrived.Add(calls)
	server, transport := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		arrived.Done()
		arrived.Wait()
		w.Header().Set("Echo-Me", r.Header.Get("Echo-Me"))
		w.WriteHeader(http.StatusTeapot)
		_, _ = w.Write(body)
	})
	for i := range calls {
		done.Go(func() {
			// Most outgrow a frame and a window.
			header, body := strings.Repeat(fmt.Sprint(i), 1+i*1000), strings.Repeat(fmt.Sprint(i), i*i*1000)
			if got, err := post(t.Context(), transport, server.URL, header, body); got != "418 "+header+" "+body {
				t.Errorf("call %d got %.40q, %v", i, got, err)
			}
		})
	}
	done.Wait()
}

func TestACallThatIsCutShortEndsOnBothSides(t *testing.T) {
	began, ended := make(chan struct{}), make(chan struct{})
	server, transport := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Echo-Me") == "hang" {
			began <- struct{}{}
			<-r.Context().Done()
			ended <- struct{}{}
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-began; cancel() }()
	if _, err := post(ctx, transport, server.URL, "hang", ""); !errors.Is(err, context.Canceled) {
		t.Errorf("a cancelled call gave %v", err)
	}
	<-ended

	go func() { <-began; server.CloseClientConnections() }()
	if _, err := post(t.Context(), transport, server.URL, "hang", ""); err == nil {
		t.Error("a call outlived its connection")
	}
	<-ended

	// The server answers without reading a body that its window keeps back.
	if got, err := post(t.Context(), transport, server.URL, "", strings.Repeat("x", 1<<20)); got != "200  " {
		t.Errorf("the next call got %q, %v", got, err)
	}
}

func TestAnAnswerWithNoLengthIsReadAsItComes(t *testing.T) {
	server, transport := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "first")
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	})
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	part := make([]byte, 5)
	if _, err := io.ReadFull(response.Body, part); err != nil || string(part) != "first" {
		t.Fatalf("got %q, %v", part, err)
	}
	server.CloseClientConnections()
	if _, err := io.ReadAll(response.Body); !errors.Is(err, ErrBroken) {
		t.Errorf("the rest gave %v", err)
	}
}
