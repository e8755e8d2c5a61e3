package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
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
	route(s, op("import-kept-disk", "POST "+ofVM+"/import-kept-disk", members, "Replace the disk of a stopped or failed VM with a copy of a kept disk (operators only)"), s.importKeptDisk)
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
		http.StatusUnprocessableEntity: client.CodeInvalid,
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
	c.answer.begin()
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

// uploadBody is the request's body, for as long as its token holds. The log judges the rest when the import is committed.
func (c *caller) uploadBody() io.Reader {
	return &relay{
		caller: c, from: c.request.Body, extend: func() { c.allowReadUntil(time.Now().Add(relayIdle)) },
		allowed: func(*state.State) error { return nil },
	}
}

func (c *caller) allowReadUntil(deadline time.Time) {
	_ = http.NewResponseController(c.answer.ResponseWriter).SetReadDeadline(deadline) // only a test's writer has none
}

// skipUpload reads the rest of a file that no host is to get, because an idempotency key's answer is bound to all of its request.
func (c *caller) skipUpload() error {
	defer c.widenIntake()()
	if _, err := io.Copy(io.Discard, c.uploadBody()); err != nil {
		return uploadCutShort(err)
	}
	c.allowReadUntil(time.Time{})
	return nil
}

func uploadCutShort(err error) error {
	if client.CodeOf(err) != "" {
		return err
	}
	return fail(client.CodeMalformed, "", "the request's body is cut short, or stood still for %v", relayIdle)
}

type diskUpload struct {
	InTenant
	InVM
	Keyed
	Waiting
	LayerOn client.ImageID `query:"layer_on" doc:"Only for a file that is the bare layer of a disk: the image that it was made on."`
}

func (s *Server) importDisk(ctx context.Context, in *diskUpload) (*reply[client.Change], error) {
	c := callerOf(ctx)
	out, err := s.importFile(ctx, in)
	if _, refused := errors.AsType[*state.Error](err); c.attempt != nil && !c.attempt.settled && err != nil && (refused || client.CodeOf(err).Settles()) {
		return nil, cmp.Or(c.skipUpload(), err)
	}
	return out, err
}

func (s *Server) importFile(ctx context.Context, in *diskUpload) (*reply[client.Change], error) {
	c := callerOf(ctx)
	if _, _, err := in.hold(); err != nil {
		return nil, err
	}
	edit := &state.ImportDisk{VM: vmRef(in.VM), Upload: vm.Upload(rand.Uint64() | 1)}
	request := bulk.UploadRequest{Upload: edit.Upload, Tenant: c.tenant}
	var host bulk.Peer
	var byQuota, answered bool
	err := s.read(ctx, func(st *state.State) error {
		answered = c.attempt != nil && st.Answered(c.token, c.attempt.key)
		if answered {
			return nil
		}
		v, err := c.findVM(st, in.VM)
		if err != nil {
			return err
		}
		// What the log would refuse of any file is refused before the file is sent.
		edit.VM, edit.Host = state.VMRef{ID: v.ID}, v.Host
		if _, refusal := st.DryRun(&state.Command{At: s.now(), Actor: c.token.ID, Change: importChange(c, edit)}); refusal != nil {
			return refusal
		}
		var largestMiB int
		largestMiB, byQuota = st.LargestImport(v)
		request.MaxSize = int64(largestMiB) << 20
		if in.LayerOn != "" {
			image := st.Image(string(in.LayerOn))
			if image == nil {
				return fail(client.CodeNotFound, "layer_on", "there is no image called %.80q", in.LayerOn)
			}
			request.LayerOn = image.ForHosts()
		}
		host, err = s.diskHost(st, v.Host)
		return err
	})
	if err != nil {
		return nil, err
	}
	if answered { // The log repeats the key's answer. If it has forgotten that by then, it refuses an edit that names no host.
		if err := c.skipUpload(); err != nil {
			return nil, err
		}
		c.began = time.Now()
		return s.commitImport(ctx, in.Waiting, edit)
	}
	size, err := c.relayIn(ctx, host, request)
	switch tooLarge := bulk.StatusOf(err) == http.StatusRequestEntityTooLarge; {
	case tooLarge && byQuota:
		return nil, fail(client.CodeQuota, "", "%v, the most that the tenant's quota leaves for this VM", err)
	case tooLarge && !c.isOperator(): // the host's figure would tell how much room other tenants take
		return nil, fail(client.CodeNoCapacity, "", "the file holds a larger disk than the VM's host has room for")
	case tooLarge:
		return nil, fail(client.CodeNoCapacity, "", "%v, the most that the VM's host has room for", err)
	case err != nil:
		return nil, err
	}
	edit.SizeMiB, c.began = int((size+1<<20-1)>>20), time.Now()
	// A client that leaves now has sent all that it had to.
	out, err := s.commitImport(context.WithoutCancel(ctx), in.Waiting, edit)
	if _, refused := errors.AsType[*state.Error](err); refused || client.CodeOf(err) == client.CodeOverloaded {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bulk.ConnectTimeout)
		defer cancel()
		_ = host.Call(ctx, bulk.DiscardPath, edit.Upload, nil, new(struct{})) // the host drops it by itself, only later
	}
	return out, err
}

// relayIn returns the size of the disk that the host has made of the request's body.
func (c *caller) relayIn(ctx context.Context, host bulk.Peer, request bulk.UploadRequest) (int64, error) {
	if err := c.charge(relayCost); err != nil {
		return 0, err
	}
	defer c.widenIntake()()
	pipe, feed := io.Pipe()
	var uploaded bulk.Uploaded
	answered := make(chan error, 1)
	go func() {
		answered <- host.Call(ctx, bulk.UploadPath, request, pipe, &uploaded)
		pipe.Close()
	}()
	_, sendErr := io.CopyBuffer(feed, c.uploadBody(), make([]byte, relayBuffer))
	feed.CloseWithError(sendErr)
	if sendErr == nil {
		c.allowReadUntil(time.Time{}) // Converting takes as long as it takes.
	}
	err := <-answered
	switch {
	case err == nil:
		return uploaded.Size, nil
	case bulk.StatusOf(err) == http.StatusRequestEntityTooLarge:
		return 0, err
	case bulk.StatusOf(err) != 0 || sendErr == nil || errors.Is(sendErr, io.ErrClosedPipe):
		return 0, c.hostRefusal(err)
	}
	return 0, uploadCutShort(sendErr)
}

func (s *Server) importKeptDisk(ctx context.Context, in *struct {
	InTenant
	InVM
	Keyed
	Waiting
	Body client.KeptDiskImport
}) (*reply[client.Change], error) {
	disk, err := parseDisk(in.Body.Disk)
	if err != nil {
		return nil, err
	}
	return s.commitImport(ctx, in.Waiting, &state.ImportDisk{VM: vmRef(in.VM), Kept: disk})
}

func importChange(c *caller, edit *state.ImportDisk) *state.Change {
	return &state.Change{Tenant: c.tenant, Edits: []state.Edit{{ImportDisk: edit}}, BoundText: true}
}

func (s *Server) commitImport(ctx context.Context, w Waiting, edit *state.ImportDisk) (*reply[client.Change], error) {
	c := callerOf(ctx)
	return s.commit(ctx, w, &state.Command{Change: importChange(c, edit)}, func(r *state.Result) (goal, []client.EditResult) {
		return goal{tenant: c.tenant}, []client.EditResult{{VM: client.VMID(r.Handled[0].String())}}
	})
}
