# The trail gave actions that the OpenAPI document forbade

Found by a model tester of the API.

**How it showed.** A new cluster's trail has `create_repository`, which the document did not list. A client that checks such lists could not read that page.

**Cause.** The list was kept by hand. It also lacked suspensions and the default limits.

**Fix.** It has them all, and `TestTheDocumentListsEveryAction` holds it to the source.
