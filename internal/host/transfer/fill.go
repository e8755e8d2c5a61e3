package transfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// partialBase is where a base is written until it is whole.
	partialBase = "base.partial"
	// cachedBase is a link to this host's copy of the image, until that has been compared.
	cachedBase = "base.cached"

	firstRetry, lastRetry = 50 * time.Millisecond, time.Second
	// stallTimeout ends an attempt whose source has stopped sending, as a paused process does.
	stallTimeout = 10 * time.Second
)

var errStalled = fmt.Errorf("it sent nothing for %v", stallTimeout)

// Fill takes a staged disk as far as its order allows. Once that is Frozen, success means that the disk is whole in the store.
// Until then it means that the disk is prepared: the store has its image, and an empty store.IncomingFile.
//
// Fill goes on from wherever an earlier call ended, and waits for a source that is down. So its failure is final.
func (s *Service) Fill(ctx context.Context, disk id.Disk) error {
	spec := s.spec(disk)
	if spec.Source == nil {
		return errors.New("the host has no order to fill the disk")
	}
	d, err := s.Store.Stage(spec)
	if err != nil {
		return err
	}
	if spec.Source.Upload != 0 {
		return s.takeUpload(d, spec.Source.Upload)
	}
	c := &copying{Service: s, to: d, advanced: time.Now()}
	defer c.forgetProgress()
	return c.run(ctx, c.attempt)
}

// copying is one call of Fill for a disk of another host's.
type copying struct {
	*Service
	to *store.Disk
	// reached is the furthest that any attempt has come, and advanced is when.
	reached  bulk.Progress
	advanced time.Time
}

func (c *copying) run(ctx context.Context, attempt func(context.Context, *vm.Source) error) error {
	for wait := firstRetry; ; wait = min(2*wait, lastRetry) {
		source := c.spec(c.to.Disk).Source
		if source == nil {
			return errors.New("the order to copy the disk has ended")
		}
		if source.Addr == (policy.Endpoint{}) {
			c.advanced = time.Now()
			c.tellTrouble("waiting for its source")
		} else if done, err := c.judge(ctx, source, attempt(ctx, source)); done {
			return err
		}
		if err := pause.For(ctx, wait); err != nil {
			return err
		}
	}
}

// judge reports whether an attempt's outcome is the last.
func (c *copying) judge(ctx context.Context, source *vm.Source, err error) (done bool, _ error) {
	_, ofStore := errors.AsType[storeError](err)
	patience := c.patience
	if source.Frozen {
		patience *= 3 // More would be lost by now, and the log can take 36 s to find that the source is down.
	}
	switch status := bulk.StatusOf(err); {
	case err == nil || ctx.Err() != nil || status == http.StatusUnprocessableEntity:
		return true, err
	case status == bulk.StatusNeverMade:
		return true, vm.SignError(vm.NeverMade)
	case ofStore:
		return true, fmt.Errorf("the target cannot store the disk: %w", Cause(err))
	case status == http.StatusTooManyRequests:
		c.advanced = time.Now()
	case time.Since(c.advanced) > patience:
		return true, fmt.Errorf("the target got nothing from TCP port %d of the source for %v: %w", source.Addr.Port, patience, Cause(err))
	}
	c.Log.Debug("a copy broke off", "disk", c.to.Disk, "err", err)
	c.tellTrouble(err.Error())
	return false, nil
}

// Cause leaves the addresses and paths out of an error, since the VM's tenant may come to see it.
func Cause(err error) error {
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return network.Err
	}
	if file, ok := errors.AsType[*fs.PathError](err); ok {
		return file.Err
	}
	return err
}

func (c *copying) attempt(ctx context.Context, source *vm.Source) error {
	from := remote{bulk.Peer{Addr: source.Addr.IP(), TLS: c.Credentials.DiskClientTLS(source.Key)}, bulk.DiskRequest{Disk: source.Disk, Generation: source.Generation}}
	about, err := from.describe(ctx)
	if err != nil {
		return err
	}
	if err := c.obtainBase(ctx, from, about, c.to.Path(store.BaseFile)); err != nil {
		return err
	}
	incoming, err := os.OpenFile(c.to.Path(store.IncomingFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return storeError{err}
	}
	defer incoming.Close()
	if !source.Frozen {
		return nil
	}
	if err := c.obtainRescue(ctx, from, about.Rescue); err != nil {
		return err
	}
	if err := c.pullLayer(ctx, from, incoming); err != nil {
		return err
	}
	if _, err := diskfile.Check(incoming.Name()); err != nil {
		return refuseFor(http.StatusUnprocessableEntity, fmt.Errorf("the disk is damaged: %w", err))
	}
	if err := c.Store.Commit(c.to.Disk, about.Image); err != nil {
		return storeError{err}
	}
	return nil
}

func (c *copying) pullLayer(ctx context.Context, from remote, into *os.File) error {
	if err := c.takeTurn(ctx, c.pulls); err != nil {
		return err
	}
	defer c.pulls.release()
	return c.pull(ctx, from, bulk.LayerPath, receiver{file: into})
}

// takeTurn does not hold the wait for a slot against the source.
func (c *copying) takeTurn(ctx context.Context, kind slots) error {
	began := time.Now()
	err := kind.take(ctx)
	c.advanced = c.advanced.Add(time.Since(began))
	return err
}

// obtainBase never needs the image's URL, which may be long gone.
func (c *copying) obtainBase(ctx context.Context, from remote, about description, base string) error {
	if _, err := os.Stat(base); about.Standalone || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := c.takeTurn(ctx, c.basePulls); err != nil {
		return err
	}
	defer c.basePulls.release()
	if shared, err := c.shareBase(ctx, from, about, base); shared || err != nil {
		return err
	}
	partial, err := os.OpenFile(filepath.Join(filepath.Dir(base), partialBase), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return storeError{err}
	}
	defer partial.Close()
	if err := c.pull(ctx, from, bulk.BasePath, receiver{file: partial}); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(partial.Name(), base), fsync.Dir(filepath.Dir(base))); err != nil {
		return storeError{err}
	}
	c.Images.Offer(about.Image, base, about.BaseVerified)
	return nil
}

// shareBase takes this host's copy of the image, if that is the source's byte for byte. An image's checksum does not prove
// that: it is of the published file, which each host has converted for itself, under whatever release it ran then.
func (c *copying) shareBase(ctx context.Context, from remote, about description, base string) (shared bool, _ error) {
	candidate := filepath.Join(filepath.Dir(base), cachedBase)
	defer os.Remove(candidate)
	if _, lacking := c.Images.Link(ctx, vm.Image{SHA256: about.Image}, candidate); lacking != nil {
		return false, ctx.Err()
	}
	file, err := os.Open(candidate)
	if err != nil {
		return false, storeError{err}
	}
	defer file.Close()
	if !about.BaseLost {
		err = c.pull(ctx, from, bulk.BasePath, receiver{file: file, compares: true})
	}
	if _, unread := errors.AsType[storeError](err); unread || errors.Is(err, errDiffers) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := os.Rename(candidate, base); err != nil {
		return false, storeError{err}
	}
	return true, nil
}

func (c *copying) pull(ctx context.Context, from remote, path string, r receiver) error {
	r.progress = func(done, total int64) {
		c.tell(bulk.Progress{Image: path == bulk.BasePath, Done: done, Total: total})
	}
	began := time.Now()
	if err := r.survey(ctx); err != nil {
		return err
	}
	c.advanced = c.advanced.Add(time.Since(began))
	return from.pull(ctx, path, &r)
}

func (c *copying) tell(p bulk.Progress) {
	if p.Image != c.reached.Image || p.Total != c.reached.Total || p.Done > c.reached.Done {
		c.reached, c.advanced = p, time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress[c.to.Disk] = p
}

func (c *copying) tellTrouble(trouble string) {
	p := c.reached
	p.Trouble = trouble
	c.tell(p)
}

func (c *copying) forgetProgress() {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.progress, c.to.Disk)
}

// remote is a disk on another host.
type remote struct {
	bulk.Peer
	request bulk.DiskRequest
}

func (from remote) describe(ctx context.Context) (about description, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stallTimeout, errStalled)
	defer cancel()
	err = from.Call(ctx, bulk.DescribePath, from.request, nil, &about)
	return about, err
}

func (from remote) pull(ctx context.Context, path string, into *receiver) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer stall.Stop()
	have, _ := binary.Append(nil, order, into.have) // it fails only for a type of no fixed size
	resp, err := from.Open(ctx, path, from.request, bytes.NewReader(have))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return into.receive(ctx, watched{resp.Body, stall, stallTimeout})
}

// watched counts only the time that is spent waiting for the source, since this host's disk may be the slow one.
type watched struct {
	from  io.Reader
	stall *time.Timer
	limit time.Duration
}

func (w watched) Read(p []byte) (int, error) {
	w.stall.Reset(w.limit)
	defer w.stall.Stop()
	return w.from.Read(p)
}
