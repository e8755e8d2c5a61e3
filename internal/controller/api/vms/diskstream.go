package vms

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	relayBuffer = 128 << 10
	// relayCost also covers the connection to the host, and HTTP/2's window.
	relayCost = 2 << 20
	// relayIdle is how long a client may stop sending or taking a disk, or a host taking one.
	relayIdle = time.Minute
	// relayRecheck is how often a transfer is authorised anew.
	relayRecheck = time.Second
)

func (s routes) diskStreamRoutes() {
	const ofVM = frame.TenantPath + "/vms/{vm}"
	file := map[string]*huma.MediaType{frame.DiskMediaType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}}
	download := func(o huma.Operation) huma.Operation {
		o.Responses = map[string]*huma.Response{"200": {Description: "One standalone qcow2 file.", Content: file}}
		return o
	}
	frame.Route(s.Server, download(frame.Op("export-disk", "GET "+ofVM+"/disk", frame.Members, "Download the disk of a stopped VM")), s.exportDisk)
	frame.Route(s.Server, download(frame.Op("export-kept-disk", "GET /v1/disks/{disk}/content", frame.Operators, "Download a disk that no VM has")), s.exportKeptDisk)

	upload := frame.Op("import-disk", "PUT "+ofVM+"/disk", frame.Members, "Replace the disk of a stopped or failed VM with the one in a file")
	upload.RequestBody = &huma.RequestBody{Required: true, Content: file}
	frame.Route(s.Server, upload, s.importDisk)
	frame.Route(s.Server, frame.Op("import-kept-disk", "POST "+ofVM+"/import-kept-disk", frame.Members, "Replace the disk of a stopped or failed VM with a copy of a kept disk; a tenant can name only one that this VM had"), s.importKeptDisk)
}

// diskHost is a host to call about its disks.
func diskHost(s *frame.Server, st *store.View, h id.Host) (bulk.Peer, error) {
	addr, key, up := st.DiskServer(h)
	if !up || s.Opts.DiskTLS == nil {
		return bulk.Peer{}, frame.Fail(client.CodeHostUnreachable, "", "the disk's host is down, or lacks its store")
	}
	return bulk.Peer{Addr: addr.IP(), TLS: s.Opts.DiskTLS(key)}, nil
}

// hostRefusal words the failure of such a call. Only an operator is told what names a host's address or files.
func hostRefusal(c *frame.Caller, err error) *client.Error {
	codes := map[int]client.Code{
		http.StatusUnprocessableEntity: client.CodeInvalid, bulk.StatusNeverMade: client.CodeInvalid,
		http.StatusInsufficientStorage: client.CodeNoCapacity, http.StatusConflict: client.CodeConflict, http.StatusTooManyRequests: client.CodeInUse,
	}
	if code, ok := codes[bulk.StatusOf(err)]; ok {
		return frame.Fail(code, "", "%v", err)
	}
	c.Server.Opts.Log.Warn("a host could not serve a disk", "tenant", c.Tenant, "err", err)
	if c.IsOperator() {
		return frame.Fail(client.CodeHostUnreachable, "", "the disk's host could not serve the request: %v", err)
	}
	return frame.Fail(client.CodeHostUnreachable, "", "the disk's host could not serve the request, and the controller's log says why")
}

// Salvaging is the option of an export.
type Salvaging struct {
	Salvage bool `query:"salvage" doc:"Give zeros for the blocks that the host cannot read, where the download would otherwise break off."`
}

func (s routes) exportDisk(ctx context.Context, in *struct {
	view.VMRead
	Salvaging
}) (*huma.StreamResponse, error) {
	return s.export(ctx, in.Salvage, func(st *store.View, c *frame.Caller) (*model.Disk, error) {
		v, err := view.FindVM(c, st, in.VM)
		if err != nil {
			return nil, err
		}
		if !c.Token.Handles(v) {
			return nil, frame.Fail(client.CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
		}
		d, refusal := st.Exportable(v)
		if refusal != nil {
			return nil, refusal
		}
		return d, nil
	})
}

func (s routes) exportKeptDisk(ctx context.Context, in *struct {
	Disk client.DiskID `path:"disk"`
	Salvaging
}) (*huma.StreamResponse, error) {
	return s.export(ctx, in.Salvage, func(st *store.View, _ *frame.Caller) (*model.Disk, error) {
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

func (s routes) export(ctx context.Context, salvage bool, find func(*store.View, *frame.Caller) (*model.Disk, error)) (*huma.StreamResponse, error) {
	c := frame.CallerOf(ctx)
	var disk *model.Disk
	var host bulk.Peer
	err := s.Read(ctx, func(st *store.View) (err error) {
		disk, err = find(st, c)
		if err != nil {
			return err
		}
		host, err = diskHost(s.Server, st, disk.Host)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := c.Charge(relayCost); err != nil {
		return nil, err
	}
	resp, err := host.Open(ctx, bulk.ExportPath, bulk.DiskRequest{Disk: disk.ID, Generation: disk.LeastGeneration(), SizeMiB: disk.SizeMiB, Salvage: salvage}, nil) //nolint:bodyclose // the stream does
	if err != nil {
		return nil, hostRefusal(c, err)
	}
	s.Opts.Log.Info("a disk is being exported", "disk", disk.ID, "vm", disk.VM, "tenant", disk.Tenant, "token", c.Token.ID)
	return &huma.StreamResponse{Body: func(out huma.Context) {
		defer resp.Body.Close()
		out.SetHeader("Content-Type", frame.DiskMediaType)
		out.SetHeader("Content-Length", strconv.FormatInt(resp.ContentLength, 10))
		if err := relayOut(c, resp.Body, disk.ID); err != nil {
			s.Opts.Log.Warn("an export broke off", "disk", disk.ID, "err", err)
			panic(http.ErrAbortHandler) // The client must not take the part for the whole.
		}
	}}, nil
}

// mayGoOnExporting refuses a disk that has left the caller's reach. One that is being deleted has no room reserved, which its open file would hold.
func mayGoOnExporting(c *frame.Caller, st *store.View, disk id.Disk) error {
	d := st.Disk(disk)
	if d == nil || d.State == vm.DiskDeleting {
		return frame.Fail(client.CodeConflict, "", "the disk has been deleted")
	}
	if !c.Token.Handles(st.FindVM(d.VM)) {
		return frame.Fail(client.CodeForbidden, "vm", "the VM has left the groups to which the token is limited")
	}
	return nil
}

func relayOut(c *frame.Caller, from io.Reader, disk id.Disk) error {
	c.Answer.Large = true
	if !c.Answer.Begin() {
		return nil // it has been answered
	}
	body := &relay{
		Caller: c, from: from, extend: func() { c.Answer.Allow(relayIdle) },
		allowed: func(st *store.View) error { return mayGoOnExporting(c, st, disk) },
	}
	_, err := io.CopyBuffer(struct{ io.Writer }{c.Answer.ResponseWriter}, body, make([]byte, relayBuffer))
	return err
}

// relay reads a disk for as long as its caller's token holds, and keeps the caller's connection from timing out meanwhile.
type relay struct {
	*frame.Caller
	extend  func()
	allowed func(*store.View) error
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
	ctx, began := context.WithValue(r.Request.Context(), frame.CallerKey{}, r.Caller), time.Now()
	for {
		r.extend()
		err := r.Server.Read(ctx, r.allowed)
		if client.CodeOf(err) != client.CodeUnavailable || time.Since(began) > relayIdle || pause.For(ctx, relayRecheck/10) != nil {
			return err
		}
	}
}
