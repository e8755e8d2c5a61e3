# `backup` replaces a link or a pipe

Found by a model tester of the operator's tools.

**How it showed.** It said that it wrote the file, and the volume behind the link kept its old backup. A pipe became an ordinary file with the cluster's keys.

**Cause.** Files were replaced by a rename, without a look at what was there.

**Fix.** Every such write, of settings and tokens too, follows links and refuses what is not an ordinary file.

**Tests.** `TestWriteFileFollowsALinkAndRefusesAPipe`.

**Cost.** None.
