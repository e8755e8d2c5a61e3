package consensus

// protocol is below every release's for a replica that is closing, so it shares a log with none.
func (cfg *Config) protocol() int {
	if cfg.Closing != nil {
		return -protocolVersion
	}
	return protocolVersion
}

// noteSuccessor reports a replica of this cluster that has a log of a later release. Only an import, or a leader that
// follows one, gives it that. So every voter has handed over.
func (cfg *Config) noteSuccessor(said *hello) {
	if cfg.Closing != nil && said.Protocol > protocolVersion && said.Cluster == cfg.Cluster && said.Commit > 0 {
		cfg.Closing(said.Imported)
	}
}
