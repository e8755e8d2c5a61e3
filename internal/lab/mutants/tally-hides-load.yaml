about: A tally stands for a host that is still loading a tenant.
tests:
  - package: internal/controller/replica
    run: TestALaneTalliesNoHostThatIsLoading
    says: is loading []
edits:
  - file: internal/controller/replica/tidings.go
    old: |
      a.Leased && len(a.Loading) == 0
    new: |
      a.Leased
