about: A loan's key comes from the copy's hash alone, so every rack's lender takes the same request.
tests:
  - package: internal/controller/pulls
    run: TestARequestForALoanMeansNothingToAnotherLender
    says: another rack's lender takes it too
edits:
  - file: internal/core/wire/copy.go
    old: |
      func (s *Sender) CopyChannel(c Copy) Channel {
    new: |
      func (s *Sender) CopyChannel(c Copy) Channel {
      c.Pull = 0
