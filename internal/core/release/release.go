// Package release says which release this program is.
package release

// Number is the release that CHANGELOG.md names first.
const Number = "0.7.0"
