# The admission of submissions

## Problem

The publisher had shares for its queue, and the gateway had one limit for all. Neither counted what a request used before the end of its upload or after its acknowledgement. That gave five bugs: [S702](../bugs/bug-s702-anonymous-uploads-block-a-gateway.md), [P702](../bugs/bug-p702-one-customer-fills-a-gateway.md), [H702](../bugs/bug-h702-open-batches-exhaust-memory.md), [H703](../bugs/bug-h703-batches-starve-the-publisher.md) and [W732](../bugs/bug-w732-unchecked-batch-reply.md).

## Choices

**One ticket.** Both servers authenticate first, and then get a `submission.Ticket`, which holds a request's count, its entries and its turn at a processor until the reply has ended. `fairshare` has the one rule for those, for the gateway's files and for the publisher's queue. `TestPublisherAndGatewayAnswerSubmissionsAlike` runs one table against both.

**Shares without a count of customers.** A gateway does not know how many tokens exist. Equal shares of the active tokens would let four that arrive in turn take twice the limit (1 + 1/2 + 1/3 + 1/4). So a token may hold as much as stays free of twice the limit: a single one gets the limit, and it takes 12 tokens that never finish to use up 2,048 requests. The same rule serves the publisher's entries, where an equal share of 4,096 customers would admit no large batch.

**The gateway asks with an empty submission.** That needs no new route, and passes a proxy that forwards only submissions. A separate small limit for unchecked uploads would have let anyone keep out each customer's first request. A model tester showed that a limit on the checks themselves did the same. They now wait in order, and only the limit on connections ends the oldest.

**Entries are reserved at once.** With a charge for each line, uploads that run side by side all fill the limit together, and each refusal discards work. A batch therefore reserves in three steps, of 2,048, 16,384 and 100,000 entries, and returns the excess at its end. Each step has its own limit, so no waits form a cycle. The first version reserved the maximum at the 257th line, and a model tester kept out all batches with 24 slow uploads of 300 entries.

**A turn lasts from one read to the next.** A limit on whole uploads would let slow clients hold the processors. The turn also ends before each write to the disk, so that a hung disk does not make uploads time out one after another.

**The gateway keeps a batch's references, not its reply.** Passing the reply through would need no memory, but the status would be sent before the check.
