# `vm exec` named the wrong cause, and the guide promised too much JSON

Found by a model tester that held the manual against the real programs.

**How it showed.** With a config file outside the cluster's folder, `vm exec` said that it takes the kernel filter, which the cluster had. The tenant's guide said that every command takes `-o json`, which `upgrade-check` does not.

**Cause.** `vm exec` looks for hosts beside the config file, and did not say so. The guide meant its own commands.

**Fix.** The message says where it looked, and names `--dir`. The guide speaks of its own commands.

**Test.** `TestCluster/AConfigFileElsewhere` and `TestEveryCommandInTheTenantsGuideTakesJSON`.
