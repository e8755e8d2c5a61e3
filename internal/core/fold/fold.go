// Package fold defines when two names or keywords that people typed are the same.
package fold

import "strings"

// Text gives the form in which they are compared. The state's indexes of names depend on it.
func Text[T ~string](text T) string { return strings.ToLower(strings.TrimSpace(string(text))) }
