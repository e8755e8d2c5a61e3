about: A witness vouches for a session whose fence it has acknowledged.
tests:
  - package: internal/core/lease
    run: TestAWitnessVouchesOnlyAsTheLastResort
    says: "fenced: vouches true"
edits:
  - file: internal/core/lease/witness.go
    old: |
      || w.fences.has(host, session)
    new: |

