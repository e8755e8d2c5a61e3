package images

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	maxDownload = 64 << 30
	// stallTimeout ends a download from which nothing at all comes. One that is only slow may take any time.
	stallTimeout = time.Minute
)

var (
	errStalled  = fmt.Errorf("the server sent nothing for %v", stallTimeout)
	errTooLarge = fmt.Errorf("the file is over the limit of %d GiB", maxDownload>>30)
)

// download returns the body of a URL. None of its errors quotes the URL.
func download(ctx context.Context, address string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	b := &body{ctx: ctx, cancel: cancel, stall: time.AfterFunc(stallTimeout, func() { cancel(errStalled) })}
	defer b.stall.Stop()
	if err := b.request(address); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

type body struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	stall  *time.Timer
	from   io.Reader
	read   int64
}

func (b *body) request(address string) error {
	req, err := http.NewRequestWithContext(b.ctx, http.MethodGet, address, nil)
	if err != nil {
		return b.explain(err)
	}
	// The checksum is of the file's bytes, so the client must not unpack them.
	req.Header.Set("Accept-Encoding", "identity")
	resp, err := http.DefaultClient.Do(req) //nolint:bodyclose // the end of ctx closes it
	switch {
	case err != nil:
		return b.explain(err)
	case resp.StatusCode != http.StatusOK:
		return fmt.Errorf("the server answered %d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	case resp.ContentLength > maxDownload:
		return errTooLarge
	}
	b.from = resp.Body
	return nil
}

// Read counts only the time that it waits for the server, since unpacking may be the slower of the two.
func (b *body) Read(p []byte) (int, error) {
	b.stall.Reset(stallTimeout)
	defer b.stall.Stop()
	n, err := b.from.Read(p)
	b.read += int64(n)
	switch {
	case b.read > maxDownload:
		return n, errTooLarge
	case err == nil || errors.Is(err, io.EOF):
		return n, err
	case errors.Is(err, io.ErrUnexpectedEOF):
		return n, fmt.Errorf("the server hung up after %d bytes", b.read)
	}
	return n, b.explain(err)
}

func (b *body) Close() error {
	b.cancel(nil)
	return nil
}

// explain keeps of a request's error only what cannot quote a URL. Tenants see it, and
// the image's URL, or one that the server redirects to, may hold a credential.
func (b *body) explain(err error) error {
	if b.ctx.Err() != nil {
		return context.Cause(b.ctx)
	}
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return network
	}
	if certificate, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return certificate
	}
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		return errors.New("the server did not answer in time")
	}
	return errors.New("the server hung up, gave a malformed answer, or a redirect that cannot be followed")
}
