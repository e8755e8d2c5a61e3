# A config file with no authority made a useless join token

Found before the release, by reading what else copies a config file's authority once `--public-endpoint` can leave that out.

**How it showed.** With an operator's file of that kind, `join-token` printed a token with no authority, by which no machine can join. And `controller list --save` replaced the file's public name with the controllers' own addresses, which its user does not trust unless the certificate covers them.

**Fix.** Both get those addresses from one function, which now refuses such a file and says why.

**Test.** `TestEveryControllerShowsTheOperatorsCertificateAndConfigFilesKeepWorking`.
