package backup

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"filippo.io/age"

	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// Owner tells one cluster's backups from another's. It is no secret, and a restore keeps it.
type Owner string

// OwnerOf gives the owner of the backups that hold an authority.
func OwnerOf(authority *pki.Authority) Owner { return ownerOf(authority.CertificatePEM()) }

func ownerOf(certificate []byte) Owner { return Owner(fmt.Sprintf("%x", sha256.Sum256(certificate))) }

// Owns reports whether a file is known to be one of the cluster's backups, with no need to decrypt it.
// Those that releases before 0.7 encrypted name no owner.
func (o Owner) Owns(file []byte) bool {
	if IsEncrypted(file) {
		var header headerReader
		_, _ = decrypt(file, []age.Identity{&header}) // It opens nothing.
		return slices.ContainsFunc(header, func(s *age.Stanza) bool { return s.Type == ownerStanza && slices.Contains(s.Args, string(o)) })
	}
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return false
	}
	certificate, err := readEntry(archive, authorityEntry, len(file))
	return err == nil && ownerOf(certificate) == o
}

// ownerStanza is the type of a line in age's header. Every reader passes over the types that it does not know.
const ownerStanza = "palisade-cluster"

type headerReader []*age.Stanza

func (h *headerReader) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	*h = stanzas
	return nil, age.ErrIncorrectIdentity
}

// ownedRecipient adds the owner's line to a recipient's own.
type ownedRecipient struct {
	age.Recipient
	owner Owner
}

func (r ownedRecipient) WrapWithLabels(fileKey []byte) (stanzas []*age.Stanza, labels []string, err error) {
	if labelled, has := r.Recipient.(age.RecipientWithLabels); has {
		stanzas, labels, err = labelled.WrapWithLabels(fileKey)
	} else {
		stanzas, err = r.Wrap(fileKey)
	}
	return append(stanzas, &age.Stanza{Type: ownerStanza, Args: []string{string(r.owner)}}), labels, err
}
