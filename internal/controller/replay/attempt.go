package replay

import "github.com/palisade-cloud/palisade/internal/core/id"

// attempt is the best replay that can be made. The bridge of a release whose loaded state may differ from its running one replaces this file.
func (l Log) attempt(through id.Version, with applier) (*Result, error) { return l.run(through, with) }
