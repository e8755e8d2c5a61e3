# A renamed resource lifted blocks that the configuration still had

Found by reading the provider while its checks of quotas were mended.

**How it showed.** A `palisade_blocks` got another name, with no `moved` block. The old set was lifted, and the new one was refused for the quota. Even an apply that succeeded could lift the blocks for a moment.

**Cause.** Terraform sees two unrelated resources, and applies them in no order.

**Fix.** A plan is refused if it destroys a set that alone has some block, and gives that block or an unknown list to another. To check only the quota would have left the moment, and every other failure of the create. The destroy cannot hand its blocks over, since its plan may come before the create's, and nothing else reaches the apply of a saved plan.

Two updates that pass a block from one set to another are not refused. The plan shows each as a change of its own, and two feeds trade addresses every day.

**Cost.** Such a rename needs a `moved` block, or two applies. Resources of different aliases of the provider are not compared.

**Test.** `TestBlocksThatMoveToAnotherResourceAreNeverLifted`.
