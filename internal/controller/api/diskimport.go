package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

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
	Editing
	InVM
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

// importing is one upload on its way to the log.
type importing struct {
	*caller
	edit   *state.ImportDisk
	upload bulk.UploadRequest
	host   bulk.Peer
	// byQuota says that the tenant's quota bounds the disk's size, and not the host's room.
	byQuota bool
}

func (s *Server) importFile(ctx context.Context, in *diskUpload) (*reply[client.Change], error) {
	c, upload := callerOf(ctx), vm.Upload(rand.Uint64()|1)
	if _, _, err := in.hold(); err != nil {
		return nil, err
	}
	i := &importing{caller: c, edit: &state.ImportDisk{VM: vmRef(in.VM), Upload: upload}, upload: bulk.UploadRequest{Upload: upload, Tenant: c.tenant}}
	var answered bool
	err := s.read(ctx, func(st *state.State) error {
		answered = c.attempt != nil && st.Answered(c.token, c.attempt.key)
		if answered {
			return nil
		}
		return i.plan(st, in)
	})
	if err != nil {
		return nil, err
	}
	if answered { // The log repeats the key's answer. If it has forgotten that by then, it refuses an edit that names no host.
		if err := c.skipUpload(); err != nil {
			return nil, err
		}
		c.began = time.Now()
		return s.commitImport(ctx, &in.Editing, i.edit)
	}
	if err := i.send(ctx); err != nil {
		return nil, err
	}
	return i.commit(context.WithoutCancel(ctx), &in.Editing) // A client that leaves now has sent all that it had to.
}

// plan finds the host, and the most that the file may hold. What the log would refuse of any file is refused before the file is sent.
func (i *importing) plan(st *state.State, in *diskUpload) error {
	v, err := i.findVM(st, in.VM)
	if err != nil {
		return err
	}
	i.edit.VM, i.edit.Host = state.VMRef{ID: v.ID}, v.Host
	change, err := importChange(i.caller, &in.Editing, i.edit)
	if err != nil {
		return err
	}
	if _, refusal := st.DryRun(&state.Command{At: i.server.now(), Actor: i.token.ID, Change: change}); refusal != nil {
		return refusal
	}
	largestMiB, byQuota := st.LargestImport(v)
	i.upload.MaxSize, i.byQuota = int64(largestMiB)<<20, byQuota
	if in.LayerOn != "" {
		image := st.Image(string(in.LayerOn))
		if image == nil {
			return fail(client.CodeNotFound, "layer_on", "there is no image called %.80q", in.LayerOn)
		}
		i.upload.LayerOn = image.ForHosts()
	}
	i.host, err = i.server.diskHost(st, v.Host)
	return err
}

// send returns once the host has made a disk of the file.
func (i *importing) send(ctx context.Context) error {
	disk, err := i.relayIn(ctx, i.host, i.upload)
	switch {
	case err == nil:
		i.edit.SizeMiB, i.edit.Unproved, i.began = int((disk.Size+1<<20-1)>>20), disk.Unproved, time.Now()
		return nil
	case bulk.StatusOf(err) != http.StatusRequestEntityTooLarge:
		return err
	case i.byQuota:
		return fail(client.CodeQuota, "", "%v, the most that the tenant's quota leaves for this VM", err)
	case !i.isOperator(): // The host's figure would tell how much room other tenants take.
		return fail(client.CodeNoCapacity, "", "the file holds a larger disk than the VM's host has room for")
	}
	return fail(client.CodeNoCapacity, "", "%v, the most that the VM's host has room for", err)
}

// commit has the host discard its disk if the log will not take that.
func (i *importing) commit(ctx context.Context, in *Editing) (*reply[client.Change], error) {
	out, err := i.server.commitImport(ctx, in, i.edit)
	if _, refused := errors.AsType[*state.Error](err); refused || client.CodeOf(err) == client.CodeOverloaded {
		ctx, cancel := context.WithTimeout(ctx, bulk.ConnectTimeout)
		defer cancel()
		_ = i.host.Call(ctx, bulk.DiscardPath, i.edit.Upload, nil, new(struct{})) // The host drops it by itself, only later.
	}
	return out, err
}

// relayIn describes the disk that the host has made of the request's body.
func (c *caller) relayIn(ctx context.Context, host bulk.Peer, request bulk.UploadRequest) (none bulk.Uploaded, _ error) {
	if err := c.charge(relayCost); err != nil {
		return none, err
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
		return uploaded, nil
	case bulk.StatusOf(err) == http.StatusRequestEntityTooLarge:
		return none, err
	case bulk.StatusOf(err) != 0 || sendErr == nil || errors.Is(sendErr, io.ErrClosedPipe):
		return none, c.hostRefusal(err)
	}
	return none, uploadCutShort(sendErr)
}

func (s *Server) importKeptDisk(ctx context.Context, in *struct {
	Editing
	InVM
	Body client.KeptDiskImport
}) (*reply[client.Change], error) {
	disk, err := parseDisk(in.Body.Disk)
	if err != nil {
		return nil, err
	}
	return s.commitImport(ctx, &in.Editing, &state.ImportDisk{VM: vmRef(in.VM), Kept: disk})
}

func importChange(c *caller, in *Editing, edit *state.ImportDisk) (*state.Change, error) {
	version, err := parseETag(withoutVMMark(in.IfMatch))
	return &state.Change{Tenant: c.tenant, Edits: []state.Edit{{ImportDisk: edit, IfVersion: version}}}, err
}

func (s *Server) commitImport(ctx context.Context, in *Editing, edit *state.ImportDisk) (*reply[client.Change], error) {
	c := callerOf(ctx)
	change, err := importChange(c, in, edit)
	if err != nil {
		return nil, err
	}
	return s.commit(ctx, in.Waiting, &state.Command{Change: change}, func(r *state.Result) (goal, []client.EditResult) {
		return goal{tenant: c.tenant}, []client.EditResult{{VM: client.VMID(r.Handled[0].String())}}
	})
}
