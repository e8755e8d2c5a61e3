# A restore's review ended the doubt about old tokens

Found by a model's reading of 0.4.0's restore, and shown only by its test.

**How it showed, and its cause.** `review resume tokens --all`, which follows every restore, also cleared the mark of tokens whose maker is unknown. They then outlived a leaked maker's revocation.

**Fix.** In a restored cluster, resuming a suspended token keeps that mark.

**Cost.** Keeping such a token takes a second command.

**Test.** `TestARestoresReviewLeavesATokensMakerUnknown`.
