package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// bucket is a Backend on a server that speaks S3.
type bucket struct {
	client       *minio.Core
	transport    *http.Transport
	name, prefix string
}

func openBucket(at vm.Location) (Backend, error) {
	address, err := url.Parse(at.Address)
	if err != nil {
		return nil, err
	}
	b, secure := new(bucket), address.Scheme == "https"
	b.name, b.prefix, _ = strings.Cut(strings.Trim(address.Path, "/"), "/")
	b.transport, err = minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	b.transport.DialContext = dialWithoutLinger
	b.client, err = minio.NewCore(address.Host, &minio.Options{
		Creds: credentials.NewStaticV4(at.AccessKey, string(at.SecretKey), ""), Secure: secure, Region: at.Region, Transport: b.transport,
	})
	return b, err
}

// dialWithoutLinger makes a connection whose unsent data is dropped when it is closed. Otherwise the kernel would go on sending
// a write for minutes after that had timed out, or its agent had been killed, and the object could arrive after its sweep.
func dialWithoutLinger(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	_ = conn.(*net.TCPConn).SetLinger(0) // Only a closed connection refuses.
	return conn, nil
}

func (b *bucket) Close() error {
	b.transport.CloseIdleConnections()
	return nil
}

// refusal keeps only the code of a server's error, since its message may quote the request.
func refusal(err error) error {
	answer, ok := errors.AsType[minio.ErrorResponse](err)
	switch {
	case !ok:
		return err
	case answer.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	}
	return fmt.Errorf("its server answers %.64s (HTTP status %d)", answer.Code, answer.StatusCode)
}

// Put has the server check the data against its MD5, which is the one checksum that all such servers know.
func (b *bucket) Put(ctx context.Context, key string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	sum := md5.Sum(data)
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(data), int64(len(data)),
		base64.StdEncoding.EncodeToString(sum[:]), "", minio.PutObjectOptions{DisableContentSha256: true})
	return refusal(err)
}

func (b *bucket) Get(ctx context.Context, key string, into []byte) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, about, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, key), minio.GetObjectOptions{})
	if err != nil {
		return 0, refusal(err)
	}
	defer body.Close()
	if about.Size < 0 { // A body that is cut short could not be told from an object that is.
		return 0, errors.New("its server does not say how long an object is")
	}
	return io.ReadFull(body, into[:min(int64(len(into)), about.Size)])
}

func (b *bucket) List(ctx context.Context, dir string) (names []string, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	defer stall.Stop()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(b.prefix, dir)+"/", "./")}) {
		if object.Err != nil {
			return nil, cmp.Or(context.Cause(ctx), refusal(object.Err))
		}
		names = append(names, path.Base(object.Key))
		stall.Reset(patience)
	}
	return names, context.Cause(ctx)
}

func (b *bucket) Delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return unlessGone(refusal(b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, key), minio.RemoveObjectOptions{})))
}
