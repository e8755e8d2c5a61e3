// Package bulk is the link over which disks travel: from host to host in a move, and between a host and a controller in
// an export or an import. It is HTTP/1.1 over mutual TLS, on the TCP port with the number of the host's witness port.
package bulk

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The routes of a host. Each takes its request as JSON in the query parameter RequestParameter.
const (
	// Only a disk's Reader may call these three, with a DiskRequest.
	DescribePath = "/disk/describe"
	BasePath     = "/disk/base"
	LayerPath    = "/disk/layer"
	// GuestPath is for the Reader too. It takes a GuestRequest, and turns its connection into a Stream.
	GuestPath = "/disk/guest"

	// Only controllers may call the rest.
	ExportPath   = "/disk/export"    // it takes a DiskRequest, and answers with a qcow2 file
	UploadPath   = "/upload"         // it takes an UploadRequest and a file, and answers with Uploaded
	DiscardPath  = "/upload/discard" // it takes a vm.Upload
	ProgressPath = "/progress"       // it answers with a Progress for each staged disk

	RequestParameter = "request"
)

// DiskRequest names a disk, and the least generation that is not an old copy of it.
type DiskRequest struct {
	Disk       id.Disk
	Generation vm.Generation
	// SizeMiB is what an export must have, since a stopped guest's disk grows only when it next starts.
	SizeMiB int
	// Salvage has an export give zeros for the blocks that the host cannot read.
	Salvage bool
	// Rescue asks for a file of the rescue disk that lies in the disk's folder.
	Rescue bool
}

// GuestRequest asks for one of the connections over which a disk's running guest is handed over.
type GuestRequest struct {
	DiskRequest
	// For is the staged disk that the target fills.
	For  id.Disk
	Lane int
}

// UploadRequest describes the file that follows it.
type UploadRequest struct {
	Upload vm.Upload
	Tenant id.Tenant
	// MaxSize is the limit on the size of its disk.
	MaxSize int64
	// LayerOn is the image that it lies on, if it is not a whole disk.
	LayerOn *vm.Image
}

// Uploaded says that the file has become a disk.
type Uploaded struct {
	Size int64
	// Unproved says that the file may have been only the layer of a disk.
	Unproved bool
}

// StatusNeverMade refuses to read a disk that is only a reserved place.
const StatusNeverMade = http.StatusTooEarly

// Progress is how far a copy has come.
type Progress struct {
	// Image says that the bytes are those of the disk's image, which goes first.
	Image bool
	// Memory says that they are those of a running guest's memory, which goes last.
	Memory      bool
	Done, Total int64
	// Trouble is why the last attempt broke off, until another gets further.
	Trouble string
}

// Error is a host's refusal.
type Error struct {
	// Status is one of these: StatusUnprocessableEntity for a file that is no disk, StatusRequestEntityTooLarge,
	// StatusInsufficientStorage, StatusConflict for a disk in use, StatusTooManyRequests, StatusForbidden, and StatusInternalServerError.
	Status  int `json:"-"`
	Message string
}

func (e *Error) Error() string { return e.Message }

// Refuse makes an Error.
func Refuse(status int, format string, args ...any) *Error {
	return &Error{status, fmt.Sprintf(format, args...)}
}

// StatusOf is zero for an error that is no host's refusal.
func StatusOf(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status
	}
	return 0
}

// ConnectTimeout is how long a host has to take a connection, and again to shake hands.
const ConnectTimeout = 5 * time.Second

// Peer is a host to call.
type Peer struct {
	Addr netip.AddrPort
	// TLS accepts only that host.
	TLS *tls.Config
}

// Open makes a request on a connection of its own, and returns the answer if that is a success. body may be nil.
func (p Peer) Open(ctx context.Context, path string, request any, body io.Reader) (*http.Response, error) {
	return p.open(ctx, path, request, body, nil)
}

// Switched is the answer that begins a Stream.
const Switched = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: palisade\r\n\r\n"

// Stream makes a request whose connection then carries bytes both ways, until it is closed. ctx bounds only the request.
func (p Peer) Stream(ctx context.Context, path string, request any) (io.ReadWriteCloser, error) {
	resp, err := p.open(ctx, path, request, nil, http.Header{"Connection": {"Upgrade"}, "Upgrade": {"palisade"}})
	if err != nil {
		return nil, err
	}
	if stream, switched := resp.Body.(io.ReadWriteCloser); switched {
		return stream, nil
	}
	return nil, errors.Join(errors.New("the host answered "+resp.Status), resp.Body.Close())
}

func (p Peer) open(ctx context.Context, path string, request any, body io.Reader, header http.Header) (*http.Response, error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	address := url.URL{Scheme: "https", Host: p.Addr.String(), Path: path, RawQuery: url.Values{RequestParameter: {string(encoded)}}.Encode()}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, address.String(), body)
	if err != nil {
		return nil, err
	}
	maps.Copy(req.Header, header)
	transport := &http.Transport{DialContext: dial, TLSClientConfig: p.TLS, TLSHandshakeTimeout: ConnectTimeout, DisableKeepAlives: true, DisableCompression: true}
	resp, err := transport.RoundTrip(req)
	if err != nil || resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusSwitchingProtocols {
		return resp, err
	}
	defer resp.Body.Close()
	refusal := &Error{Status: resp.StatusCode, Message: "the host answered " + resp.Status}
	_ = json.NewDecoder(io.LimitReader(resp.Body, 4<<10)).Decode(refusal) // the status stands in for a message
	return nil, refusal
}

// Call is Open for an answer in JSON.
func (p Peer) Call(ctx context.Context, path string, request any, body io.Reader, answer any) error {
	resp, err := p.Open(ctx, path, request, body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return json.NewDecoder(resp.Body).Decode(answer)
}

// keepAlive ends a connection whose other end has lost its power or its network.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 5 * time.Second, Count: 3}

func dial(ctx context.Context, _, addr string) (net.Conn, error) {
	c, err := (&net.Dialer{Timeout: ConnectTimeout, KeepAliveConfig: keepAlive}).DialContext(ctx, "tcp4", addr)
	if err != nil {
		return nil, err
	}
	return newConn(c.(*net.TCPConn)), nil
}

// Listen opens a host's port.
func Listen(ctx context.Context, addr netip.AddrPort) (net.Listener, error) {
	l, err := (&net.ListenConfig{KeepAliveConfig: keepAlive}).Listen(ctx, "tcp4", addr.String())
	if err != nil {
		return nil, err
	}
	return listener{l.(*net.TCPListener)}, nil
}
