package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/cli"
	"github.com/palisade-cloud/palisade/internal/node/backup"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

var (
	privateKey = regexp.MustCompile(`AGE-SECRET-KEY-|age-secret-key-1\w{58}`)
	sshKey     = regexp.MustCompile(`(?m)^(\S*(ssh|ecdsa)-\S+ AAAA|-----BEGIN OPENSSH )`)
)

// recipientFlag is the keys for which a command encrypts the backup that it writes.
type recipientFlag []string

func (f *recipientFlag) register(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(f), "recipient", nil, "encrypt it for this public `key` of age (age1...), or for those in this file; repeat for several")
}

// parse comes before the work. No error repeats a key, since that may be a private one.
func (f recipientFlag) parse() (all []age.Recipient, err error) {
	for _, given := range f {
		keys, source := strings.TrimSpace(given), "--recipient"
		if keys == "" {
			return nil, errors.New("--recipient is empty: give a public key, or leave the flag out for a backup that is not encrypted")
		}
		if _, missing := os.Stat(given); missing == nil || !strings.HasPrefix(keys, "age1") && !sshKey.MatchString(keys) && !privateKey.MatchString(keys) {
			if keys, err = readKeyFile(given); err != nil {
				return nil, fmt.Errorf("--recipient is neither a public key, which begins with age1, nor a file of those: %w", err)
			}
			source = given
		}
		if privateKey.MatchString(keys) {
			return nil, fmt.Errorf("%s holds a private key, which belongs away from the backups: give the public one, which `age-keygen -y` prints", source)
		}
		if sshKey.MatchString(keys) {
			return nil, fmt.Errorf("%s holds a key of SSH, and backups take only those of age: make one with `age-keygen`", source)
		}
		some, err := age.ParseRecipients(strings.NewReader(keys))
		if err != nil {
			return nil, fmt.Errorf("%s must hold public keys that `age-keygen` has made, which begin with age1: %w", source, err)
		}
		all = append(all, some...)
	}
	if _, err := backup.Encrypt(nil, "any", all...); err != nil { // Not all kinds of key can be mixed.
		return nil, fmt.Errorf("--recipient: %w", err)
	}
	return all, nil
}

// writeBackup returns the file's size, and a sentence on who can read it.
func writeBackup(cmd *cobra.Command, path string, archive []byte, owner backup.Owner, recipients []age.Recipient) (size int, secrecy string, err error) {
	file, err := backup.Encrypt(archive, owner, recipients...)
	if err != nil {
		return 0, "", err
	}
	if err := cli.SetAsideForeign(cmd, path, owner.Owns); err != nil {
		return 0, "", err
	}
	secrecy = "It is encrypted, and only `--identity` with a recipient's private key opens it."
	if len(recipients) == 0 {
		secrecy = "It holds the cluster's keys: keep it secret, or encrypt it with --recipient."
	}
	return len(file), secrecy, settings.WriteFile(path, file)
}

// identityFlag is the files of the keys with which a command opens a backup.
type identityFlag []string

func (f *identityFlag) register(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(f), "identity", nil, "for an encrypted backup: the `file` that age-keygen wrote, or - for standard input; repeat for several")
}

func (f identityFlag) parse(cmd *cobra.Command) (all []age.Identity, err error) {
	for _, path := range f {
		var keys string
		switch {
		case privateKey.MatchString(path):
			return nil, errors.New("--identity takes a file, or - for standard input, and not the key itself, which other users of this machine can see on a command line")
		case path == "-":
			path = "standard input"
			keys, err = readKeys(cmd.InOrStdin())
		default:
			keys, err = readKeyFile(path)
		}
		if err != nil {
			return nil, fmt.Errorf("--identity: %w", err)
		}
		if backup.IsEncrypted([]byte(keys)) {
			return nil, fmt.Errorf("%s is encrypted itself: pass its key on with `age --decrypt FILE | palisade ... --identity -`", path)
		}
		if sshKey.MatchString(keys) {
			return nil, fmt.Errorf("%s holds a key of SSH, and backups take only those of age: if you have encrypted the file for it yourself, open that with `age --decrypt` first", path)
		}
		some, err := age.ParseIdentities(strings.NewReader(keys))
		if err != nil {
			return nil, fmt.Errorf("%s must hold private keys that `age-keygen` has made, which begin with AGE-SECRET-KEY: %w", path, err)
		}
		all = append(all, some...)
	}
	return all, nil
}

func readKeyFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return readKeys(file)
}

// readKeys takes keys however an editor has saved or indented them, and with comments beside them.
func readKeys(r io.Reader) (string, error) {
	text, err := settings.ReadText(io.LimitReader(r, 1<<20))
	var keys strings.Builder
	for line := range bytes.Lines(text) {
		line, _, _ = bytes.Cut(line, []byte("#"))
		fmt.Fprintf(&keys, "%s\n", bytes.TrimSpace(line))
	}
	return keys.String(), err
}
