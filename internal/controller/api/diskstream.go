package api

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Clients reach no host, so a controller relays exports and imports. It reads nothing of them, and holds only a buffer.

const (
	relayBuffer = 128 << 10
	// relayCost also covers the connection to the host, and HTTP/2's window.
	relayCost = 2 << 20
	// relayIdle is how long a client may stop sending or taking a disk.
	relayIdle = time.Minute
	// relayRecheck is how often a transfer is authorised anew.
	relayRecheck = time.Second

	diskMediaType = "application/octet-stream"
)

func (s *Server) diskStreamRoutes() {
	const ofVM = tenantPath + "/vms/{vm}"
	file := map[string]*huma.MediaType{diskMediaType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}
	download := func(o huma.Operation) huma.Operation {
		o.Responses = map[string]*huma.Response{"200": {Description: "One standalone qcow2 file.", Content: file}}
		return o
	}
	route(s, download(op("export-disk", "GET "+ofVM+"/disk", members, "Download the disk of a stopped VM")), s.exportDisk)
	route(s, download(op("export-kept-disk", "GET /v1/disks/{disk}/content", operators, "Download a disk that no VM has")), s.exportKeptDisk)

	upload := op("import-disk", "PUT "+ofVM+"/disk", members, "Replace the disk of a stopped or failed VM with the one in a file")
	upload.RequestBody = &huma.RequestBody{Required: true, Content: file}
	route(s, upload, s.importDisk)
	route(s, op("import-kept-disk", "POST "+ofVM+"/import-kept-disk", members, "Replace the disk of a stopped or failed VM with a copy of a kept disk; a tenant can name only one that this VM had"), s.importKeptDisk)
}

// streamsBody reports whether a route's handler reads the body itself.
func streamsBody(o *huma.Operation) bool {
	return o.RequestBody != nil && o.RequestBody.Content[diskMediaType] != nil
}

// diskHost is a host to call about its disks.
func (s *Server) diskHost(st *state.State, h id.Host) (bulk.Peer, error) {
	addr, key, up := st.DiskServer(h)
	if !up || s.opts.DiskTLS == nil {
		return bulk.Peer{}, fail(client.CodeHostUnreachable, "", "the disk's host is down, or lacks its store")
	}
	return bulk.Peer{Addr: addr.IP(), TLS: s.opts.DiskTLS(key)}, nil
}

// hostRefusal words the failure of such a call. Only an operator is told what names a host's address or files.
func (c *caller) hostRefusal(err error) *client.Error {
	codes := map[int]client.Code{
		http.StatusUnprocessableEntity: client.CodeInvalid, bulk.StatusNeverMade: client.CodeInvalid,
		http.StatusInsufficientStorage: client.CodeNoCapacity, http.StatusConflict: client.CodeConflict, http.StatusTooManyRequests: client.CodeInUse,
	}
	if code, ok := codes[bulk.StatusOf(err)]; ok {
		return fail(code, "", "%v", err)
	}
	c.server.opts.Log.Warn("a host could not serve a disk", "tenant", c.tenant, "err", err)
	if c.isOperator() {
		return fail(client.CodeHostUnreachable, "", "the disk's host could not serve the request: %v", err)
	}
	return fail(client.CodeHostUnreachable, "", "the disk's host could not serve the request, and the controller's log says why")
}

func (s *Server) exportDisk(ctx context.Context, in *vmRead) (*huma.StreamResponse, error) {
	return s.export(ctx, func(st *state.State, c *caller) (*state.Disk, error) {
		v, err := c.findVM(st, in.VM)
		if err != nil {
			return nil, err
		}
		if !c.token.Handles(v) {
			return nil, fail(client.CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
		}
		d, refusal := st.Exportable(v)
		if refusal != nil {
			return nil, refusal
		}
		return d, nil
	})
}

func (s *Server) exportKeptDisk(ctx context.Context, in *struct {
	Disk client.DiskID `path:"disk"`
}) (*huma.StreamResponse, error) {
	return s.export(ctx, func(st *state.State, _ *caller) (*state.Disk, error) {
		disk, err := parseDisk(in.Disk)
		if err != nil {
			return nil, err
		}
		d, refusal := st.KeptDisk(disk)
		if refusal != nil {
			return nil, refusal
		}
		return d, nil
	})
}

func (s *Server) export(ctx context.Context, find func(*state.State, *caller) (*state.Disk, error)) (*huma.StreamResponse, error) {
	c := callerOf(ctx)
	var disk *state.Disk
	var host bulk.Peer
	err := s.read(ctx, func(st *state.State) (err error) {
		disk, err = find(st, c)
		if err != nil {
			return err
		}
		host, err = s.diskHost(st, disk.Host)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := c.charge(relayCost); err != nil {
		return nil, err
	}
	resp, err := host.Open(ctx, bulk.ExportPath, bulk.DiskRequest{Disk: disk.ID, Generation: disk.LeastGeneration(), SizeMiB: disk.SizeMiB}, nil) //nolint:bodyclose // the stream does
	if err != nil {
		return nil, c.hostRefusal(err)
	}
	s.opts.Log.Info("a disk is being exported", "disk", disk.ID, "vm", disk.VM, "tenant", disk.Tenant, "token", c.token.ID)
	return &huma.StreamResponse{Body: func(out huma.Context) {
		defer resp.Body.Close()
		out.SetHeader("Content-Type", diskMediaType)
		out.SetHeader("Content-Length", strconv.FormatInt(resp.ContentLength, 10))
		if err := c.relayOut(resp.Body, disk.ID); err != nil {
			s.opts.Log.Warn("an export broke off", "disk", disk.ID, "err", err)
			panic(http.ErrAbortHandler) // The client must not take the part for the whole.
		}
	}}, nil
}

// mayGoOnExporting refuses a disk that has left the caller's reach. One that is being deleted has no room reserved, which its open file would hold.
func (c *caller) mayGoOnExporting(st *state.State, disk id.Disk) error {
	d := st.Disk(disk)
	if d == nil || d.State == vm.DiskDeleting {
		return fail(client.CodeConflict, "", "the disk has been deleted")
	}
	if !c.token.Handles(st.FindVM(d.VM)) {
		return fail(client.CodeForbidden, "vm", "the VM has left the groups to which the token is limited")
	}
	return nil
}

func (c *caller) relayOut(from io.Reader, disk id.Disk) error {
	c.answer.large = true
	if !c.answer.begin() {
		return nil // it has been answered
	}
	body := &relay{
		caller: c, from: from, extend: func() { c.answer.allow(relayIdle) },
		allowed: func(st *state.State) error { return c.mayGoOnExporting(st, disk) },
	}
	_, err := io.CopyBuffer(struct{ io.Writer }{c.answer.ResponseWriter}, body, make([]byte, relayBuffer))
	return err
}

// relay reads a disk for as long as its caller's token holds, and keeps the caller's connection from timing out meanwhile.
type relay struct {
	*caller
	extend  func()
	allowed func(*state.State) error
	from    io.Reader
	checked time.Time
}

func (r *relay) Read(p []byte) (int, error) {
	if time.Since(r.checked) >= relayRecheck {
		if err := r.recheck(); err != nil {
			return 0, err
		}
		r.checked = time.Now()
		r.extend()
	}
	return r.from.Read(p)
}

// recheck needs a quorum, since a controller that is cut off hears of no revocation. It waits for one, so that an election ends no transfer.
func (r *relay) recheck() error {
	ctx, began := context.WithValue(r.request.Context(), callerKey{}, r.caller), time.Now()
	for {
		r.extend()
		err := r.server.read(ctx, r.allowed)
		if client.CodeOf(err) != client.CodeUnavailable || time.Since(began) > relayIdle || pause.For(ctx, relayRecheck/10) != nil {
			return err
		}
	}
}
