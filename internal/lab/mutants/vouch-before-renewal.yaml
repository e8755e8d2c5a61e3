about: A witness that was declared off vouches as soon as it has the roster, before it has joined.
tests:
  - package: internal/lab/sim
    run: TestAWitnessThatWasDeclaredOff
    says: No lease outlives its session
edits:
  - file: internal/core/lease/witness.go
    old: |
      !w.renewed ||
    new: |

