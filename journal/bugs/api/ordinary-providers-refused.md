# Three ordinary providers could not sign anybody in

Found by a review of sign-in against providers' own token formats.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| No rule could select a claim beneath `kubernetes.io`. | A name was cut only at its first dot. | Each dot is tried, and the longest name of an object counts. | `TestClaimsAreReadInEachFormThatProvidersGiveThem` |
| A provider that offers only `client_secret_post` refused every code. | The secret always went in the header. | It follows `token_endpoint_auth_methods_supported`. | `TestAClientsSecretGoesWhereTheProviderTakesIt` |
| The manual's rule for GitHub Actions admitted no new repository, and the obvious mend with `*` admitted a stranger's. | New repositories have ids in their subject. | The example goes by `repository_id` and `ref`. | None, since only the manual changed. |
