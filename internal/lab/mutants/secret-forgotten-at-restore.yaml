about: A host forgets the tunnel's secret when it joins a restored cluster.
tests: [{package: internal/lab/sim, run: TestARestoreReplacesASecret, says: refuses the secret}]
edits:
  - file: internal/host/agent/core/update.go
    old: |
      Secrets: m.Secrets,
    new: |
      Secrets: policy.Secrets{},
