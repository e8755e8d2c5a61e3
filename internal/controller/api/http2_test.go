package api_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestRequestsMayLeaveBeforeTheServersSettingsArrive(t *testing.T) {
	c := apitest.Start(t)
	secure := c.HTTP.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	secure.NextProtos = []string{http2.NextProtoTLS}
	conn := must((&tls.Dialer{Config: secure}).DialContext(t.Context(), "tcp", c.HTTP.Listener.Addr().String()))
	defer conn.Close()
	must(io.WriteString(conn, http2.ClientPreface))
	frames := http2.NewFramer(conn, conn)
	must(0, frames.WriteSettings())
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, stream := range []uint32{1, 3} { // the second refers to the table that the first has filled
		block.Reset()
		for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "palisade"}, {":path", "/healthz"}} {
			must(0, headers.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		must(0, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
	}
	for answers := 0; answers < 2; {
		switch frame := must(frames.ReadFrame()).(type) {
		case *http2.HeadersFrame:
			answers++
		case *http2.GoAwayFrame:
			t.Fatalf("the connection ended with %v", frame.ErrCode)
		}
	}
}
