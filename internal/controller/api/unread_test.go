package api_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAClientThatTakesNotEvenItsRefusalsLosesItsConnection(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	loud, addr := c.NewTenant("loud"), c.HTTP.Listener.Addr().String()
	for tenant := range id.Tenant(200) { // Others hold nearly all that may be overdrawn, so that few requests are needed.
		for n := 1 << 28; n >= 1<<20; n /= 2 {
			c.Memory.Overdraw(share.Holder{Tenant: tenant + 1}, n)
		}
	}
	config := trusting(c.Access.CA, addr)
	config.NextProtos = []string{http2.NextProtoTLS}
	conn := must((&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", addr))
	defer conn.Close()
	must(0, conn.SetDeadline(time.Now().Add(time.Minute)))
	must(io.WriteString(conn, http2.ClientPreface))
	out := http2.NewFramer(conn, nil)
	err := out.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	var block bytes.Buffer
	fields := hpack.NewEncoder(&block)
	for stream := uint32(1); stream < 1000 && err == nil; stream += 2 {
		block.Reset()
		for pair := range slices.Chunk([]string{":method", "GET", ":scheme", "https", ":path", "/v1/whoami", "authorization", "Bearer " + loud.Token.Secret}, 2) {
			_ = fields.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		err = out.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true})
	}
	for in := http2.NewFramer(nil, conn); err == nil; {
		var frame http2.Frame
		if frame, err = in.ReadFrame(); err == nil && frame.Header().Type == http2.FramePing {
			t.Fatal("the refusals were held until the connection had long been silent")
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection is still open")
	}
}
