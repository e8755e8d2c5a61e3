about: A replica that lacks a VM answers that the state shows its status.
tests:
  - package: internal/lab/sim
    run: TestAReportToAReplicaThatIsBehindIsNotLost
    says: its report
edits:
  - file: internal/controller/replica/reports.go
    old: |
      l.edition.version < max(r.VMsAt, r.Session.Joined())
    new: |
      l.edition.version < r.Session.Joined()
