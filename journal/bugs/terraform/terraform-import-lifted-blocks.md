# An import of blocks was emptied by their old resource

Found by a model tester of the clients.

**How it showed.** One apply imported a set and dropped the resource that had made it. It succeeded, and no block was left.

**Cause.** An import writes nothing, so both resources had one set.

**Fix.** An import draws an `import_id`, and a plan that meets two resources with one set is refused, with the advice to use `moved`.

**Not chosen.** Copying to a new set, as rules do. Terraform does not order that update before the destroy, so the blocks could lift between them.

**Cost.** That form of a rename is refused.

**Test.** `TestTwoResourcesCannotHaveOneSetOfBlocks`.
