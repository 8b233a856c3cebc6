# H400: Every batch with a customer's token got a 403

**Found by** a model on real processes, while it filled a namespace for the archive's measurements.

**Trigger.** `POST /v1/batches`, `PublishBatch` or the batch mode of `publish`, with any token but the operator's. No release had batches.

**Cause.** The guard of the API admitted a customer to one route, `POST /v1/data`. The same comparison chose how a publisher looks up the token, and whether it reads a refused body. Every test of batches used the operator's token or a mock publisher.

**Closed.** One function names both routes. `TestCustomerPublishesABatchOnlyIntoItsOwnNamespace` failed with the 403 before it.
