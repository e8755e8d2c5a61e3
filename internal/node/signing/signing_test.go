package signing

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var rights = vm.RepositoryRights{Read: []string{"t-1/own/", "t-1/read/"}, Write: []string{"t-1/own/"}}

func sign(address string, may vm.RepositoryRights, method, url string) Answer {
	header := http.Header{"X-Amz-Copy-Source": {"/bucket/p/t-2/other/x"}, "Content-Md5": {"sum"}}
	return Sign(vm.Location{Address: address, AccessKey: "access", SecretKey: "secret"}, may, Request{Address: address, Method: method, URL: url, Header: header, Region: "here"})
}

func TestOnlyRequestsWithinAHostsRightsAreSigned(t *testing.T) {
	const server, address = "https://s3.example", "https://s3.example/bucket/p"
	for request, allowed := range map[string]bool{
		"GET /bucket/p/t-1/read/0/x":                     true,
		"PUT /bucket/p/t-1/own/0/x":                      true,
		"DELETE /bucket/p/t-1/own/0/x?versionId=1":       true,
		"GET /bucket/?location=":                         true,
		"GET /bucket/?versions=&prefix=p%2Ft-1%2Fown%2F": true,
		"PUT /bucket/p/t-1/read/0/x":                     false,
		"DELETE /bucket/p/t-1/read/0/x":                  false,
		"GET /bucket/p/t-2/other/0/x":                    false,
		"GET /bucket/t-1/own/0/x":                        false,
		"GET /other/p/t-1/own/0/x":                       false,
		"GET .example/bucket/p/t-1/own/0/x":              false,
		"GET /bucket/p/t-1/own/%2e%2e/../t-2/other/0/x":  false,
		"PUT /bucket/p/t-1/own/0/x?acl":                  false,
		"PUT /bucket/?policy":                            false,
		"POST /bucket/p/t-1/own/0/x":                     false,
		"GET /bucket/":                                   false,
		"GET /bucket/?location&policy":                   false,
		"GET /bucket/?prefix=p/t-1/":                     false,
		"GET /bucket/?prefix=p/t-1/own/&prefix=":         false,
		"GET /bucket/?prefix=p/t-1/own/&policy":          false,
		"GET /bucket/?prefix=p/t-1/own/&marker=;policy":  false,
	} {
		method, path, _ := strings.Cut(request, " ")
		answer := sign(address, rights, method, server+path)
		if strings.Contains(answer.Authorization, "SignedHeaders=content-md5;host;x-amz-date,") != allowed || allowed != (answer.Refusal == "") {
			t.Errorf("%s gets %+v", request, answer)
		}
		if answer := sign(address, vm.RepositoryRights{}, method, server+path); answer.Authorization != "" {
			t.Errorf("%s is signed for a host with no rights", request)
		}
	}
}

// inspect sees each request, and sends none.
type inspect func(*http.Request)

func (i inspect) RoundTrip(r *http.Request) (*http.Response, error) {
	i(r)
	return nil, errors.ErrUnsupported
}

func TestEachFormOfURLThatTheLibraryWritesIsUnderstood(t *testing.T) {
	for _, address := range []string{
		"https://s3.eu-west-1.amazonaws.com/bucket", "https://s3.amazonaws.com/dotted.bucket", "https://storage.googleapis.com/bucket",
		"https://bucket.example:443/bucket", "http://[::1]:9000/bucket",
	} {
		server, bucket, _ := vm.Location{Address: address}.Bucket()
		var seen int
		for _, region := range []string{"", "eu-west-1"} {
			client, err := minio.NewCore(server.Host, &minio.Options{Secure: server.Scheme == "https", Region: region, MaxRetries: 1, Transport: inspect(func(r *http.Request) {
				seen++
				if answer := sign(address, rights, r.Method, r.URL.String()); answer.Refusal != "" {
					t.Errorf("%s %s is refused", r.Method, r.URL)
				}
			})})
			if err != nil {
				t.Fatal(err)
			}
			_ = client.RemoveObject(t.Context(), bucket, "t-1/own/x", minio.RemoveObjectOptions{})
			_, _ = client.ListObjectsV2(bucket, "t-1/own/", "", "next", "/", 0)
		}
		if seen != 4 {
			t.Errorf("%s had %d requests", address, seen)
		}
	}
}
