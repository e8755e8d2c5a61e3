package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// MoveStep is how far a move has come.
type MoveStep string

// The steps of a move. A cold move stops its guest and copies the disk, and a live one takes the steps after those.
const (
	MovePreparing MoveStep = "preparing" // the target is getting the disk's image
	MoveQueued    MoveStep = "queued"    // it waits for other moves of its hosts
	MoveStopping  MoveStep = "stopping"
	MoveCopying   MoveStep = "copying"
	MoveBinding   MoveStep = "binding"   // the tenant's hosts are learning of the target
	MoveMirroring MoveStep = "mirroring" // the disk is being copied under the running guest
	MoveMigrating MoveStep = "migrating" // its memory is being copied
	MoveRecalling MoveStep = "recalling" // the source is asked whether the guest has left
)

// Move is a disk that is on its way from one host to another.
type Move struct {
	Tenant     TenantID `json:"tenant"`
	TenantName string   `json:"tenant_name"`
	VM         VMID     `json:"vm"`
	VMName     string   `json:"vm_name"`
	From       HostID   `json:"from"`
	FromName   string   `json:"from_name"`
	To         HostID   `json:"to"`
	ToName     string   `json:"to_name"`
	Step       MoveStep `json:"step" enum:"preparing,queued,stopping,copying,binding,mirroring,migrating,recalling"`
	Copied     int64    `json:"copied_bytes" doc:"Of the image while it is preparing, of the memory while it is migrating, and otherwise of the disk."`
	Total      int64    `json:"total_bytes" doc:"It is 0 if no copy is under way, or if this controller cannot reach the target."`
	Problem    string   `json:"problem,omitempty" doc:"What holds it up. It goes on by itself once that has passed."`
}

// Moves lists the disks that are being copied between hosts: all, or those that leave or reach one host. Operators only.
func (c *Client) Moves(ctx context.Context, host HostID) iter.Seq2[Move, error] {
	return list[Move](ctx, c, "/v1/moves", url.Values{"host": {string(host)}})
}

// exportPatience is how long an export may stand still. Its host first reads all of the disk's tables.
const exportPatience = 2 * time.Minute

// ExportDisk writes the disk of a stopped VM as one standalone qcow2 file. After an error, what was written is of no use.
// If w has the method Expect(length int64), that is called before the first write.
func (t *TenantClient) ExportDisk(ctx context.Context, vm VMID, w io.Writer) error {
	return t.c.do(ctx, call{method: http.MethodGet, path: t.diskPath(vm), out: w, slow: exportPatience})
}

// ExportKeptDisk is ExportDisk for a disk that no VM has. Operators only.
func (c *Client) ExportKeptDisk(ctx context.Context, disk DiskID, w io.Writer) error {
	return c.do(ctx, call{method: http.MethodGet, path: "/v1/disks" + segment(disk) + "/content", out: w, slow: exportPatience})
}

// SalvageDisk is ExportDisk for a damaged disk. The blocks that its host cannot read are zeros in the file.
func (t *TenantClient) SalvageDisk(ctx context.Context, vm VMID, w io.Writer) error {
	return t.c.do(ctx, call{method: http.MethodGet, path: t.diskPath(vm) + "?salvage=true", out: w, slow: exportPatience})
}

// SalvageKeptDisk is SalvageDisk for a disk that no VM has. Operators only.
func (c *Client) SalvageKeptDisk(ctx context.Context, disk DiskID, w io.Writer) error {
	return c.do(ctx, call{method: http.MethodGet, path: "/v1/disks" + segment(disk) + "/content?salvage=true", out: w, slow: exportPatience})
}

func (t *TenantClient) diskPath(vm VMID) string { return t.path + "/vms" + segment(vm) + "/disk" }

// KeptDiskImport names the disk that a VM is to get a copy of.
type KeptDiskImport struct {
	Disk DiskID `json:"disk"`
}

// ImportKeptDisk replaces the disk of a stopped or failed VM with a copy of a kept disk, which stays. A tenant can name only a Replaced disk of that VM's.
func (t *TenantClient) ImportKeptDisk(ctx context.Context, vm VMID, disk DiskID, opts ...WriteOption) (*Change, error) {
	return t.c.write(ctx, call{method: http.MethodPost, path: t.path + "/vms" + segment(vm) + "/import-kept-disk", in: KeptDiskImport{disk}}, opts)
}

// DiskImport is a file to make a disk of.
type DiskImport struct {
	// File is qcow2, raw, VMDK, VHD, VHDX or VDI, and may be compressed or in an archive.
	File io.Reader
	// LayerOn is set only for a file that is the bare layer of a disk, and names the image that it was made on.
	LayerOn ImageID
}

// ImportDisk replaces the disk of a stopped or failed VM with the one in a file. The VM keeps its old disk until the new one is whole.
// A file can be read only once, so the upload is not retried. A call that is repeated with the same IdempotencyKey and file acts once.
func (t *TenantClient) ImportDisk(ctx context.Context, vm VMID, from DiskImport, opts ...WriteOption) (*Change, error) {
	// This finds a controller that serves.
	via := new(thread)
	seen, err := fetch[VM](ctx, t.c, call{method: http.MethodGet, path: t.path + "/vms" + segment(vm), thread: via})
	if err != nil {
		return nil, err
	}
	path := withQuery(t.diskPath(vm), url.Values{"layer_on": {string(from.LayerOn)}, "wait": {string(Committed)}})
	o := optionsOf(opts)
	change, err := t.c.upload(ctx, via.at, path, seen.ETag, from.File, o)
	if err == nil && !o.noWait {
		return t.c.wait(ctx, change, o, via, nil)
	}
	return change, err
}

// alone returns an HTTP client whose requests go by HTTP/1, on connections of their own.
func (c *Client) alone() (_ *http.Client, release func()) {
	shared, ok := c.http.Transport.(*http.Transport)
	if !ok {
		return c.http, func() {}
	}
	own := shared.Clone()
	own.Protocols = new(http.Protocols)
	own.Protocols.SetHTTP1(true)
	if config := own.TLSClientConfig; config != nil {
		config.NextProtos = slices.DeleteFunc(slices.Clone(config.NextProtos), func(protocol string) bool { return protocol == "h2" })
		if slices.Contains(config.NextProtos, ClusterAuthorityProtocol) && own.DialContext != nil {
			own.DialTLSContext = dialTLS(own)
		}
	}
	alone := *c.http
	alone.Transport = own
	return &alone, own.CloseIdleConnections
}

// dialTLS shakes hands in a transport's place, since for a WebSocket that would offer no protocols at all.
func dialTLS(t *http.Transport) func(ctx context.Context, network, addr string) (net.Conn, error) {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		raw, err := t.DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(addr) // It has just been dialled.
		config := t.TLSClientConfig.Clone()
		config.ServerName = cmp.Or(config.ServerName, host)
		conn := tls.Client(raw, config)
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(t.TLSHandshakeTimeout, consolePatience))
		defer cancel()
		if err := conn.HandshakeContext(ctx); err != nil {
			return nil, errors.Join(err, raw.Close())
		}
		return conn, nil
	}
}

func (c *Client) upload(ctx context.Context, to *endpoint, path, seen string, file io.Reader, o *writeOptions) (*Change, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := c.watchUpload(to, cancel)
	defer watchdog.stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, to.base+path, io.NopCloser(watchedReader{file, watchdog}))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Palisade-Seen", seen)
	(&call{contentType: "application/octet-stream", key: o.key, ifMatch: o.ifMatch}).setHeaders(req.Header, c.authorization)
	if o.sentAfter != nil {
		req.Header[VersionHeader] = o.sentAfter
	}
	// On a shared connection, an upload that waits for its host would use up the window of every other write.
	// A controller also reads HTTP/1 faster, where it knows that nothing else comes with the file.
	alone, release := c.alone()
	defer release()
	resp, err := alone.Do(req)
	var answer []byte
	if err == nil {
		defer func() { _ = resp.Body.Close() }()
		answer, err = io.ReadAll(resp.Body)
	}
	if err != nil {
		if u, ok := errors.AsType[*url.Error](err); ok {
			err = u.Err
		}
		if watchdog.stop() {
			err = fmt.Errorf("%s has fallen silent", to.base)
		}
		return nil, &Error{Code: CodeUnavailable, Message: fmt.Sprintf("the upload broke off, so run the import again: %v", err), InDoubt: true, cause: err}
	}
	if resp.StatusCode != http.StatusOK {
		e := refusal(resp, answer)
		e.InDoubt = e.Code == CodeUnavailable || e.Code == CodeInternal
		return e.Change, e
	}
	change := new(Change)
	return change, json.Unmarshal(answer, change)
}
