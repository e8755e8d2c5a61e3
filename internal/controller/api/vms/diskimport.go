package vms

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// uploadBody is the request's body, for as long as its token holds. The log judges the rest when the import is committed.
func uploadBody(c *frame.Caller) io.Reader {
	return &relay{
		Caller: c, from: c.Request.Body, extend: func() { allowReadUntil(c, time.Now().Add(relayIdle)) },
		allowed: func(*store.View) error { return nil },
	}
}

func allowReadUntil(c *frame.Caller, deadline time.Time) {
	_ = http.NewResponseController(c.Answer.ResponseWriter).SetReadDeadline(deadline) // only a test's writer has none
}

// skipUpload reads the rest of a file that no host is to get, because an idempotency key's answer is bound to all of its request.
func skipUpload(c *frame.Caller) error {
	defer c.WidenIntake()()
	if _, err := io.Copy(io.Discard, uploadBody(c)); err != nil {
		return uploadCutShort(err)
	}
	allowReadUntil(c, time.Time{})
	return nil
}

func uploadCutShort(err error) error {
	if client.CodeOf(err) != "" {
		return err
	}
	return frame.Fail(client.CodeMalformed, "", "the request's body is cut short, or stood still for %v", relayIdle)
}

type diskUpload struct {
	edits.Editing
	view.InVM
	LayerOn client.ImageID `query:"layer_on" doc:"Only for a file that is the bare layer of a disk: the image that it was made on."`
	Seen    string         `header:"Palisade-Seen" doc:"The VM's etag, as read just before. It stops a request that is held up until the VM has changed."`
}

func (s routes) importDisk(ctx context.Context, in *diskUpload) (*frame.Reply[client.Change], error) {
	c := frame.CallerOf(ctx)
	out, err := s.importFile(ctx, in)
	if _, refused := errors.AsType[*model.Error](err); c.Attempt != nil && !c.Attempt.Settled && err != nil && (refused || client.CodeOf(err).Settles()) {
		return nil, cmp.Or(skipUpload(c), err)
	}
	return out, err
}

// importing is one upload on its way to the log.
type importing struct {
	*frame.Caller
	edit   *change.ImportDisk
	upload bulk.UploadRequest
	host   bulk.Peer
	// byQuota says that the tenant's quota bounds the disk's size, and not the host's room.
	byQuota bool
}

func (s routes) importFile(ctx context.Context, in *diskUpload) (*frame.Reply[client.Change], error) {
	c, upload := frame.CallerOf(ctx), vm.Upload(rand.Uint64()|1)
	if _, _, err := in.Hold(); err != nil {
		return nil, err
	}
	i := &importing{Caller: c, edit: &change.ImportDisk{VM: view.VMRef(in.VM), Upload: upload}, upload: bulk.UploadRequest{Upload: upload, Tenant: c.Tenant}}
	var answered bool
	err := s.Read(ctx, func(st *store.View) error {
		answered = c.Attempt != nil && st.Answered(c.Token, c.Attempt.Key)
		if answered {
			return nil
		}
		return i.plan(st, in)
	})
	if err != nil {
		return nil, err
	}
	if answered { // The log repeats the key's answer. If it has forgotten that by then, it refuses an edit that names no host.
		if err := skipUpload(c); err != nil {
			return nil, err
		}
		c.Began = time.Now()
		return commitImport(ctx, s.Server, &in.Editing, i.edit)
	}
	if err := i.send(ctx); err != nil {
		return nil, err
	}
	return i.commit(context.WithoutCancel(ctx), &in.Editing) // A client that leaves now has sent all that it had to.
}

// plan finds the host, and the most that the file may hold. What the log would refuse of any file is refused before the file is sent.
func (i *importing) plan(st *store.View, in *diskUpload) error {
	v, err := view.FindVM(i.Caller, st, in.VM)
	if err != nil {
		return err
	}
	seen, err := view.ParseETag(view.WithoutVMMark(in.Seen))
	if err != nil {
		return frame.Fail(client.CodeInvalid, "Palisade-Seen", "%.40q is not a VM's etag: send the one that you read", in.Seen)
	}
	if seen != 0 && v.Version != seen {
		return frame.Fail(client.CodeConflict, "vm", "VM %s has changed since the import was sent, so run it again", v.Name)
	}
	i.edit.VM, i.edit.Host, i.edit.Replaces, i.edit.Boot = model.VMRef{ID: v.ID}, v.Host, v.Disk, v.Boot
	change, err := importChange(i.Caller, &in.Editing, i.edit)
	if err != nil {
		return err
	}
	if _, refusal := (&apply.Command{At: i.Server.Now(), Actor: i.Token.ID, Change: change}).DryRun(st); refusal != nil {
		return refusal
	}
	largestMiB, byQuota := st.LargestImport(v)
	i.upload.MaxSize, i.byQuota = int64(largestMiB)<<20, byQuota
	if in.LayerOn != "" {
		image := st.Image(string(in.LayerOn))
		if image == nil {
			return frame.Fail(client.CodeNotFound, "layer_on", "there is no image called %.80q", in.LayerOn)
		}
		i.upload.LayerOn = image.ForHosts()
	}
	i.host, err = diskHost(i.Server, st, v.Host)
	return err
}

// send returns once the host has made a disk of the file.
func (i *importing) send(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { i.watchHost(ctx, end) })
	disk, err := relayIn(ctx, i.Caller, i.host, i.upload)
	end(nil)
	watching.Wait()
	switch {
	case err == nil:
		i.edit.SizeMiB, i.edit.Unproved, i.Began = int((disk.Size+1<<20-1)>>20), disk.Unproved, time.Now()
		return nil
	case bulk.StatusOf(err) != http.StatusRequestEntityTooLarge:
		return err
	case i.byQuota:
		return frame.Fail(client.CodeQuota, "", "%v, the most that the tenant's quota leaves for this VM", err)
	case !i.IsOperator(): // The host's figure would tell how much room other tenants take.
		return frame.Fail(client.CodeNoCapacity, "", "the file holds a larger disk than the VM's host has room for")
	}
	return frame.Fail(client.CodeNoCapacity, "", "%v, the most that the VM's host has room for", err)
}

var (
	errHostLost    = errors.New("it has lost its lease or its store")
	errHostStalled = fmt.Errorf("it has taken nothing for %v", relayIdle)
)

// watchHost ends an upload whose host is down. The kernel of a frozen one would keep the connection for good.
func (i *importing) watchHost(ctx context.Context, end context.CancelCauseFunc) {
	for up := true; up; {
		if pause.For(ctx, relayRecheck) != nil {
			return
		}
		i.Server.Backend.Peek(func(st *store.View) { up = st.HostEntry(i.edit.Host) != nil && !st.IsDead(i.edit.Host) })
	}
	end(errHostLost)
}

// impatient calls stalled if one write takes relayIdle.
type impatient struct {
	io.Writer
	stalled func()
}

func (w impatient) Write(p []byte) (int, error) {
	defer time.AfterFunc(relayIdle, w.stalled).Stop()
	return w.Writer.Write(p)
}

// commit has the host discard its disk if the log will not take that.
func (i *importing) commit(ctx context.Context, in *edits.Editing) (*frame.Reply[client.Change], error) {
	out, err := commitImport(ctx, i.Server, in, i.edit)
	if _, refused := errors.AsType[*model.Error](err); refused || client.CodeOf(err) == client.CodeOverloaded {
		ctx, cancel := context.WithTimeout(ctx, bulk.ConnectTimeout)
		defer cancel()
		_ = i.host.Call(ctx, bulk.DiscardPath, i.edit.Upload, nil, new(struct{})) // The host drops it by itself, only later.
	}
	return out, err
}

// relayIn describes the disk that the host has made of the request's body.
func relayIn(ctx context.Context, c *frame.Caller, host bulk.Peer, request bulk.UploadRequest) (none bulk.Uploaded, _ error) {
	if err := c.Charge(relayCost); err != nil {
		return none, err
	}
	defer c.WidenIntake()()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	pipe, feed := io.Pipe()
	var uploaded bulk.Uploaded
	answered := make(chan error, 1)
	go func() {
		answered <- host.Call(ctx, bulk.UploadPath, request, pipe, &uploaded)
		pipe.Close()
	}()
	_, sendErr := io.CopyBuffer(impatient{feed, func() { end(errHostStalled) }}, uploadBody(c), make([]byte, relayBuffer))
	feed.CloseWithError(sendErr)
	if sendErr == nil {
		allowReadUntil(c, time.Time{}) // Converting takes as long as it takes.
	}
	err := <-answered
	switch cause := context.Cause(ctx); {
	case err == nil:
		return uploaded, nil
	case errors.Is(cause, errHostLost) || errors.Is(cause, errHostStalled):
		return none, frame.Fail(client.CodeHostUnreachable, "", "the upload to the VM's host broke off, since %v", cause)
	case bulk.StatusOf(err) == http.StatusRequestEntityTooLarge:
		return none, err
	case bulk.StatusOf(err) != 0 || sendErr == nil || errors.Is(sendErr, io.ErrClosedPipe):
		return none, hostRefusal(c, err)
	}
	return none, uploadCutShort(sendErr)
}

func (s routes) importKeptDisk(ctx context.Context, in *struct {
	edits.Editing
	view.InVM
	Body client.KeptDiskImport
}) (*frame.Reply[client.Change], error) {
	disk, err := parseDisk(in.Body.Disk)
	if err != nil {
		return nil, err
	}
	return commitImport(ctx, s.Server, &in.Editing, &change.ImportDisk{VM: view.VMRef(in.VM), Kept: disk})
}

func importChange(c *frame.Caller, in *edits.Editing, edit *change.ImportDisk) (*change.Change, error) {
	version, err := view.ParseETag(view.WithoutVMMark(in.IfMatch))
	return &change.Change{Tenant: c.Tenant, Edits: []change.Edit{{ImportDisk: edit, IfVersion: version}}}, err
}

func commitImport(ctx context.Context, s *frame.Server, in *edits.Editing, edit *change.ImportDisk) (*frame.Reply[client.Change], error) {
	c := frame.CallerOf(ctx)
	change, err := importChange(c, in, edit)
	if err != nil {
		return nil, err
	}
	return s.Commit(ctx, in.Waiting, &apply.Command{Change: change}, func(r *model.Result) (frame.Goal, []client.EditResult) {
		return frame.Goal{Tenant: c.Tenant}, []client.EditResult{{VM: client.VMID(r.Handled[0].String())}}
	})
}
