// Package signing lets hosts use a snapshot repository whose secrets only controllers have.
//
// A host asks a controller to sign each request, and then sends that to the bucket itself. So it holds nothing that outlasts its revocation,
// but for the signatures of single requests, which S3 refuses after 15 minutes. It asks likewise for the keys of each snapshot that it works on.
package signing

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Request is one that a host means to send to the bucket, or else only asks for Keys.
type Request struct {
	Keys *KeyRequest `cbor:"1140,keyasint,omitempty"`
	// Address is the repository's, as the host knows it.
	Address string      `cbor:"1,keyasint"`
	Method  string      `cbor:"2,keyasint"`
	URL     string      `cbor:"3,keyasint"`
	Header  http.Header `cbor:"4,keyasint"`
	Region  string      `cbor:"5,keyasint"`
}

// Answer has the headers that sign a Request, or the keys that it asks for, or else why it is refused.
type Answer struct {
	Keys          Keys   `cbor:"1140,keyasint,omitzero"`
	Authorization string `cbor:"1,keyasint,omitempty"`
	Date          string `cbor:"2,keyasint,omitempty"`
	// Refusal may be shown to a tenant.
	Refusal string `cbor:"3,keyasint,omitempty"`
}

// Signer asks a controller. It fails if none can answer now.
type Signer func(context.Context, Request) (Answer, error)

// signedHeaders are the only ones that a signature covers. S3 refuses any other of its own, such as one that copies an object or makes it public.
var signedHeaders = []string{"Content-Md5", "Content-Type", "X-Amz-Content-Sha256"}

const noRight = "the host has been revoked, or no longer has this work"

// Sign is the controller's part.
func Sign(at vm.Location, rights vm.RepositoryRights, r Request) Answer {
	if r.Address != at.Address || at.IsFolder() {
		return Answer{Refusal: "the operator has changed it"}
	}
	target, err := url.Parse(r.URL)
	if err != nil || !allows(at, rights, r.Method, target) {
		return Answer{Refusal: noRight}
	}
	request := http.Request{Method: r.Method, URL: target, Header: http.Header{}}
	for _, name := range signedHeaders {
		if value := r.Header.Get(name); value != "" {
			request.Header.Set(name, value)
		}
	}
	signed := signer.SignV4(request, at.AccessKey, string(at.SecretKey), "", r.Region)
	return Answer{Authorization: signed.Header.Get("Authorization"), Date: signed.Header.Get("X-Amz-Date")}
}

var listingParameters = []string{
	"prefix", "delimiter", "encoding-type", "list-type", "fetch-owner", "continuation-token", "marker", "versions", "key-marker", "version-id-marker",
}

// allows knows only the requests that hosts make, since a parameter can turn a request into any other of S3's.
func allows(at vm.Location, rights vm.RepositoryRights, method string, target *url.URL) bool {
	server, bucket, prefix := at.Bucket()
	key, inBucket := keyOf(target, server, bucket)
	query, err := url.ParseQuery(target.RawQuery)
	switch {
	case !inBucket || err != nil:
		return false
	case method == http.MethodPut:
		return hasOnly(query) && covers(rights.Write, prefix, key)
	case method == http.MethodDelete:
		return hasOnly(query, "versionId") && covers(rights.Write, prefix, key)
	case method != http.MethodGet:
		return false
	case key != "":
		return hasOnly(query) && covers(rights.Read, prefix, key)
	case query.Has("location"), query.Has("versioning"):
		return hasOnly(query, "location", "versioning") && len(rights.Read) > 0
	}
	return hasOnly(query, listingParameters...) && covers(rights.Read, prefix, query.Get("prefix"))
}

// keyOf reads a URL as the library writes it. That puts the bucket in the name of some providers' servers, and picks Amazon's by region.
func keyOf(target *url.URL, server url.URL, bucket string) (key string, inBucket bool) {
	host, root := target.Hostname(), "/"+bucket+"/"
	if s3utils.IsVirtualHostSupported(server, bucket) {
		if host, inBucket = strings.CutPrefix(host, bucket+"."); !inBucket {
			return "", false
		}
		root = "/"
	}
	key, inBucket = strings.CutPrefix(target.Path, root)
	return key, inBucket && (host == server.Hostname() || s3utils.IsAmazonEndpoint(server) && s3utils.IsAmazonEndpoint(url.URL{Host: host}))
}

func hasOnly(query url.Values, allowed ...string) bool {
	for name, values := range query {
		if len(values) > 1 || !slices.Contains(allowed, name) {
			return false
		}
	}
	return true
}

// isPlain leaves no way out of a folder, however a server cleans its paths.
var isPlain = regexp.MustCompile(`^[\w/-]*$`).MatchString

func covers(granted []string, prefix, key string) bool {
	name, inside := strings.CutPrefix(key, strings.TrimPrefix(prefix+"/", "/"))
	return inside && isPlain(name) && slices.ContainsFunc(granted, func(start string) bool { return strings.HasPrefix(name, start) })
}
