# Work that is built and not yet merged

Apply each patch with `git am` on its base, and then rebase it, since the manual was rewritten meanwhile. Each brings its own journal entry, but for the second. Delete it here once it is merged.
None has passed the whole simulation on its last commit, but for the second on an earlier base, and only its author has tried it.

| patch | base | what it does | what is left |
| --- | --- | --- | --- |
| floods.patch | 076b06d1 | A flood of reads no longer collapses the library's server, unless clients resend every lost read. | It is not ready. Refusals take 1.6 s, and its bound on reads may slow a steady region. The API's tests gave no verdict. It allows a test 2 s where that had 100 ms, which must be undone or replaced by a test as strict. |
