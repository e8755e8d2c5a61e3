# Another tenant's unreadable manifest blocked `extract`

The trials of 0.4.0 found it (`extract-needs-every-manifest`). `Find` ended at the first error, and `extract` gave up on that even when it had found its snapshot. Nothing named the object. A corrupt manifest, on the other hand, was left out in silence.

`Find` now yields each error with its object, and goes on. `contents` lists the rest and then fails. `extract` stops at the end of its snapshot's series, and minds errors only if it finds nothing. Each object in the way costs up to 5 s.

The same trials suspected that one id could have two manifests, and it can. An agent that ends between storing a manifest and reporting it has its successor take the snapshot again. Both are whole, the log holds one checksum, and `extract` took whichever sorted last.
The second attempt must not delete the first manifest, since the first report may still reach the log. So `extract` names both, and the operator chooses.

The test is `TestExtractNeedsOnlyItsOwnSnapshotAndGuessesAtNone`.
