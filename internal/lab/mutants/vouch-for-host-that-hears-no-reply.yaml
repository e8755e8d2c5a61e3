about: A host asks for vouches though it hears nothing of the witnesses.
tests:
  - package: internal/lab/sim
    run: TestAnElectionEarnsADeafHostNoVouch
    says: vouches for a deaf host
edits:
  - file: internal/host/agent/core/lease.go
    old: |
      c.holder.MayHear(now, i)
    new: |
      true
