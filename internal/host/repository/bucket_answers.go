package repository

import (
	"bytes"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"

	"github.com/minio/minio-go/v7"
)

// A proxy may answer in the bucket's place, and the library makes S3's meaning of whatever comes. So an answer counts only if it has S3's form.

const (
	errHungUp = cause("its server hung up")
	errNotS3  = cause("its server gives an answer that is not S3's")
	// errNoSuchKey is one server's word, and not yet proof that an object is absent.
	errNoSuchKey       = cause("its server answers NoSuchKey (HTTP status 404)")
	errNotImplemented  = cause("its server answers NotImplemented (HTTP status 501)")
	errKnowsNoVersions = cause("its server gives a plain listing when it is asked for versions")
)

// maxListing is far more than a page of 1,000 names takes.
const maxListing = 16 << 20

// RoundTrip sees what the library does not pass on.
func (b *bucket) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := b.sender.RoundTrip(request)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // The library would put the URL in its place.
		return nil, errHungUp
	} else if err != nil {
		return nil, err
	}
	if answer.StatusCode/100 == 2 && request.URL.Query().Has("prefix") {
		return checkListing(answer, request.URL.Query().Has("versions"))
	}
	return answer, nil
}

// checkListing refuses a page of HTML, which the library would take for an empty folder.
func checkListing(answer *http.Response, versions bool) (*http.Response, error) {
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxListing))
	if err != nil {
		return nil, err
	}
	var page struct {
		IsTruncated *bool
		Contents    []struct{}
	}
	if answer.StatusCode != http.StatusOK || xml.Unmarshal(body, &page) != nil || page.IsTruncated == nil {
		return nil, errNotS3
	}
	if versions && page.Contents != nil {
		return nil, errKnowsNoVersions
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}

var (
	// isCode matches no address. The rest of a server's error is dropped, since it may quote the request.
	isCode = regexp.MustCompile(`^[A-Za-z0-9]{1,64}$`).MatchString
	// passingCodes ask for another attempt, though their status does not. The last two tell the library the bucket's region.
	passingCodes = []string{"RequestTimeout", "IncompleteBody", "OperationAborted", "Throttling", minio.InvalidRegion, minio.AuthorizationHeaderMalformed}
)

// isRefusal takes an error that judge has returned.
func isRefusal(err error) bool {
	return is[cause](err) && !is[passingError](err) && !is[withheldError](err)
}

// judge says what an error of the library means.
func judge(err error) error {
	answer, answered := errors.AsType[minio.ErrorResponse](err)
	switch {
	case err == nil, is[withheldError](err), is[*tls.CertificateVerificationError](err), errors.Is(err, http.ErrSchemeMismatch):
		return err
	case !answered:
		return passingError{err}
	case answer.XMLName.Local == "" || !isCode(answer.Code): // The library has made the code up, such as NoSuchKey for any 404.
		return passingError{cause(fmt.Sprintf("%v (HTTP status %d)", errNotS3, answer.StatusCode))}
	case answer.Code == minio.NoSuchKey:
		return errNoSuchKey
	case answer.Code == minio.NotImplemented:
		return errNotImplemented
	}
	refusal := cause(fmt.Sprintf("its server answers %s (HTTP status %d)", answer.Code, answer.StatusCode))
	if answer.StatusCode >= http.StatusInternalServerError || answer.StatusCode == http.StatusTooManyRequests || slices.Contains(passingCodes, answer.Code) {
		return passingError{refusal}
	}
	return refusal
}
