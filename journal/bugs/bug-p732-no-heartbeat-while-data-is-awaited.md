# P732: a subscription sent no comment while it waited for data

**Found by** a model tester of the clients, on real processes.

**Trigger.** A subscriber has `include=data`, and an entry's bytes are unavailable. The stream was silent for the whole `--timeout`, and complete events stayed in the server's buffer meanwhile.

**Cause.** The loop that sends the comments also read the data.

**Fix.** While data is read, a second goroutine flushes every 3 s, and adds a comment if the stream is between two events.

**What remains.** Inside an entry, the format has no room for a comment: a line break would end up in the JSON string. The stream is then silent until the data continues, or until `--timeout` closes it. Closing it sooner would restart large entries after a shorter delay, and gain nothing.

**Cost.** One goroutine for each page with data.

**Test.** `TestSubscriptionSendsCommentsBetweenEventsWhileItWaitsForData`. `TestSubscriptionIsNotSilentWithinAnEntry` is expected to fail.
