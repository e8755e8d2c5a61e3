about: A leader acts on the excuses of its earlier term.
tests:
  - package: internal/core/lease
    run: TestAnExcuseEndsWithItsTerm
    says: was confirmed within
edits:
  - file: internal/core/lease/leader.go
    old: |
      t.ForgetExcuses()
    new: |
      _ = t
