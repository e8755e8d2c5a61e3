about: Hosts send under the tunnel's new secret before all of them accept it.
tests: [{package: internal/lab/sim, run: TestNoHostSendsUnderASecretThatALateOneLacks, says: refuses the secret}]
edits:
  - file: internal/core/rollout/secret.go
    old: |
      (r.Inherited || l.Enforced(id.Fleet, r.At))
    new: |
      true
