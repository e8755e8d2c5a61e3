package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/armor"
)

// ErrEncrypted is for a file that is opened with no identity.
var ErrEncrypted = errors.New("it is encrypted, so name the file that has its age key with --identity")

// Encrypt returns an archive as a file of age, which any one of the recipients opens. With none, it returns the archive.
func Encrypt(archive []byte, owner Owner, recipients ...age.Recipient) ([]byte, error) {
	if len(recipients) == 0 {
		return archive, nil
	}
	recipients = append([]age.Recipient{ownedRecipient{recipients[0], owner}}, recipients[1:]...)
	encrypted, err := age.EncryptReader(bytes.NewReader(archive), recipients...)
	if err != nil {
		return nil, err
	}
	return readAbout(encrypted, len(archive)+len(archive)/1024)
}

// IsEncrypted reports whether a file begins as those of age do, in either of its forms.
func IsEncrypted(file []byte) bool {
	return bytes.HasPrefix(file, []byte("age-encryption.org/")) || isArmored(file)
}

func isArmored(file []byte) bool { return bytes.HasPrefix(file, []byte(armor.Header)) }

// decrypt returns the archive in a file, which may be plain.
func decrypt(file []byte, identities []age.Identity) ([]byte, error) {
	if !IsEncrypted(file) {
		return file, nil
	}
	if len(identities) == 0 {
		return nil, ErrEncrypted
	}
	var encrypted io.Reader = bytes.NewReader(file)
	if isArmored(file) {
		encrypted = armor.NewReader(encrypted)
	}
	plain, err := age.Decrypt(encrypted, identities...)
	if _, foreign := errors.AsType[*age.NoIdentityMatchError](err); foreign {
		return nil, errors.New("it is encrypted for another key than those that --identity names")
	}
	if err == nil {
		file, err = readAbout(plain, len(file))
	}
	if err != nil {
		return nil, fmt.Errorf("it is encrypted, and has been cut short or altered: %w", err)
	}
	return file, nil
}

// readAbout makes room for all at once, since a backup may have gigabytes.
func readAbout(r io.Reader, size int) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, size+64<<10))
	_, err := content.ReadFrom(r)
	return content.Bytes(), err
}
