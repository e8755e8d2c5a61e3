about: Hosts are told to shed a tenant even while so many are late that none will be fenced.
tests:
  - package: internal/lab/sim
    run: TestNoTenantIsShedWhileEveryHostIsSlowToGetItsChange
    says: the host is dark for the other tenant
edits:
  - file: internal/controller/replica/partial.go
    old: |
      || !r.stepper.beat.Prompt
    new: ""
