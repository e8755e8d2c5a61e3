about: An answer to a masqueraded flow goes to whichever VM has the address now.
tests:
  - package: internal/host/filter/kernel
    run: TestAnAddressesNextOwnerGetsNoMasqueradedFlow
    says: got that answer
edits:
  - file: internal/host/filter/kernel/program/arrive.go
    old: |
      , all(p.wasMasqueraded(), ne(vmOf(&p.eth.to), &p.to.vm)))
    new: |
      )
