package repositorytest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A Fault may answer a request in a Bucket's place, and says whether it has. No two run at once.
type Fault func(http.ResponseWriter, *http.Request) bool

// Bucket is a small S3 server, which checks no signature.
type Bucket struct {
	vm.Location
	// Versioned has a plain deletion only hide its object, and no answer says so. Each object has one version, whose id is null if it is from before.
	Versioned bool

	mu      sync.Mutex
	objects map[string][]byte
	hidden  map[string]bool
	ids     map[string]string
	fault   Fault
}

// NewBucket starts one on loopback.
func NewBucket(t testing.TB) *Bucket {
	b := &Bucket{objects: map[string][]byte{}, hidden: map[string]bool{}, ids: map[string]string{}}
	server := httptest.NewServer(http.HandlerFunc(b.serve))
	t.Cleanup(server.Close)
	b.Location = vm.Location{Address: server.URL + "/bucket/prefix", Region: "here", AccessKey: accessKey, SecretKey: secretKey}
	return b
}

// Fail replaces the fault, which may be nil.
func (b *Bucket) Fail(f Fault) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fault = f
}

// Keys lists the objects, hidden or not.
func (b *Bucket) Keys() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Sorted(maps.Keys(b.objects))
}

// Refuse gives an error in S3's form.
func Refuse(w http.ResponseWriter, status int, code string) {
	http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
}

func (b *Bucket) serve(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil || b.fault != nil && b.fault(w, r) {
		return
	}
	switch key, query := strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query(); {
	case r.Method == http.MethodPut:
		b.objects[key], b.hidden[key], b.ids[key] = body, false, "null"
		if b.Versioned {
			b.ids[key] = "1"
		}
		w.Header().Set("ETag", `"0"`)
	case r.Method == http.MethodDelete && b.Versioned && !query.Has("versionId"):
		b.hidden[key] = true
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case query.Has("versioning") && b.Versioned:
		fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	case query.Has("versioning"):
		fmt.Fprint(w, "<VersioningConfiguration/>")
	case key == "":
		b.list(w, query.Get("prefix"), query.Has("versions"))
	case b.objects[key] == nil || b.hidden[key]:
		Refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(b.objects[key]))
	}
}

func (b *Bucket) list(w io.Writer, prefix string, versions bool) {
	fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
	for key := range b.objects {
		rest, inside := strings.CutPrefix(key, prefix)
		switch name, _, deeper := strings.Cut(rest, "/"); {
		case !inside || b.hidden[key] && !versions:
		case deeper:
			fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>", prefix+name)
		case versions:
			fmt.Fprintf(w, "<Version><Key>%s</Key><VersionId>%s</VersionId></Version>", key, b.ids[key])
			if b.hidden[key] {
				fmt.Fprintf(w, "<DeleteMarker><Key>%s</Key><VersionId>2</VersionId></DeleteMarker>", key)
			}
		default:
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
		}
	}
	fmt.Fprint(w, "</ListBucketResult>")
}
