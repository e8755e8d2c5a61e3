package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// bucket is a Backend on a server that speaks S3.
type bucket struct {
	client       *minio.Core
	transport    *http.Transport
	sender       http.RoundTripper
	name, prefix string
	// versioned says that a listing has shown a version with an id, or a marker, so a plain deletion would only hide an object.
	// unversioned says that the server will list no versions, and has said that the bucket never had any.
	versioned, unversioned atomic.Bool
}

func openBucket(at vm.Location, sign signing.Signer) (_ Backend, err error) {
	server, name, prefix := at.Bucket()
	b, secure := &bucket{name: name, prefix: prefix}, server.Scheme == "https"
	b.transport, err = minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	b.transport.DialContext, b.sender = dialWithoutLinger, b.transport
	if sign != nil {
		at.AccessKey, at.SecretKey, b.sender = noKey, noKey, signedBy{sign, at.Address, b.transport}
	}
	b.client, err = minio.NewCore(server.Host, &minio.Options{
		Creds: credentials.NewStaticV4(at.AccessKey, string(at.SecretKey), ""), Secure: secure, Region: at.Region, Transport: b, MaxRetries: 1,
	})
	if err == nil { // The library would otherwise call Amazon's dualstack name, which a firewall or a private endpoint may not know.
		b.client.SetS3EnableDualstack(strings.Contains(server.Host, ".dualstack."))
	}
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

// Put has the server check the data against its MD5, which is the one checksum that all such servers know.
func (b *bucket) Put(ctx context.Context, key string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	sum := md5.Sum(data)
	stored, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, key), bytes.NewReader(data), int64(len(data)),
		base64.StdEncoding.EncodeToString(sum[:]), "", minio.PutObjectOptions{DisableContentSha256: true})
	if err == nil && stored.ETag == "" {
		err = errNotS3
	}
	return judge(err)
}

// Get takes an object for absent only if a listing lacks it too.
func (b *bucket) Get(ctx context.Context, key string, into []byte) (int, error) {
	key = path.Join(b.prefix, key)
	n, err := b.fetch(ctx, key, into)
	if !errors.Is(err, errNoSuchKey) {
		return n, err
	}
	switch found, err := b.listKey(ctx, key, false); {
	case err != nil:
		return 0, err
	case len(found) > 0:
		return 0, passingError{cause("its server lists an object, and does not find it")}
	}
	return 0, fs.ErrNotExist
}

func (b *bucket) fetch(ctx context.Context, key string, into []byte) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, about, _, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if err != nil {
		return 0, judge(err)
	}
	defer body.Close()
	if about.Size < 0 { // A body that is cut short could not be told from an object that is.
		return 0, passingError{cause("its server does not say how long an object is")}
	}
	n, err := io.ReadFull(body, into[:min(int64(len(into)), about.Size)])
	return n, judge(err)
}

func (b *bucket) List(ctx context.Context, dir string) ([]string, error) {
	return b.listFolder(ctx, dir, false)
}

const hasVersioning = cause("the bucket has versioning, so its key must list and delete versions, and none may be locked: ")

// Remains lists versions. A plain listing stands in for that only on the server's word that there are none.
func (b *bucket) Remains(ctx context.Context, dir string) ([]string, error) {
	if b.unversioned.Load() {
		return b.List(ctx, dir)
	}
	switch names, err := b.listFolder(ctx, dir, true); {
	case errors.Is(err, errKnowsNoVersions):
	case isRefusal(err):
		if err := b.checkUnversioned(ctx, as[cause](err)); err != nil {
			return nil, err
		}
		b.unversioned.Store(true)
	default:
		return names, err
	}
	return b.List(ctx, dir)
}

// checkUnversioned follows a refusal to list versions. A bucket whose versioning is suspended still has those from before.
func (b *bucket) checkUnversioned(ctx context.Context, refusal cause) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	versioning, err := b.client.GetBucketVersioning(ctx, b.name)
	switch err = judge(err); {
	case versioning.Status != "":
		return hasVersioning + refusal
	case errors.Is(err, errNotImplemented) && refusal == errNotImplemented:
		return nil
	case isRefusal(err):
		return "only a key that may list the bucket's versions, or read its versioning, can tell that data is deleted: " + as[cause](err)
	}
	return err
}

func (b *bucket) listFolder(ctx context.Context, dir string, versions bool) (names []string, _ error) {
	objects, err := b.list(ctx, strings.TrimPrefix(path.Join(b.prefix, dir)+"/", "./"), versions)
	for _, object := range objects {
		names = append(names, path.Base(object.key))
	}
	return names, err
}

func (b *bucket) listKey(ctx context.Context, key string, versions bool) ([]listed, error) {
	objects, err := b.list(ctx, key, versions)
	return slices.DeleteFunc(objects, func(o listed) bool { return o.key != key }), err
}

func (b *bucket) list(ctx context.Context, prefix string, versions bool) (objects []listed, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	defer stall.Stop()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, WithVersions: versions}) {
		if object.Err != nil {
			return nil, cmp.Or(context.Cause(ctx), judge(object.Err))
		}
		if object.IsDeleteMarker || object.VersionID != "" && object.VersionID != "null" {
			b.versioned.Store(true)
		}
		objects = append(objects, listed{object.Key, object.VersionID})
		stall.Reset(patience)
	}
	return objects, context.Cause(ctx)
}

// listed is an object, or one version of it.
type listed struct{ key, version string }

// Delete removes the versions only if Remains has shown some.
func (b *bucket) Delete(ctx context.Context, key string) error {
	key = path.Join(b.prefix, key)
	if !b.versioned.Load() {
		return b.remove(ctx, listed{key: key})
	}
	err := b.removeVersions(ctx, key)
	if isRefusal(err) {
		return hasVersioning + as[cause](err)
	}
	return err
}

func (b *bucket) removeVersions(ctx context.Context, key string) error {
	versions, err := b.listKey(ctx, key, true)
	for i := 0; err == nil && i < len(versions); i++ {
		err = b.remove(ctx, versions[len(versions)-1-i]) // The oldest goes first, so that none comes back into view.
	}
	return err
}

func (b *bucket) remove(ctx context.Context, object listed) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := judge(b.client.RemoveObject(ctx, b.name, object.key, minio.RemoveObjectOptions{VersionID: object.version}))
	if errors.Is(err, errNoSuchKey) {
		return nil
	}
	return err
}
