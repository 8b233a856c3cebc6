# P732: a subscription sent no comment while it waited for data

**Found by** a model tester of the clients, on real processes.

**Trigger.** A subscriber has `include=data`, and an entry's bytes are unavailable. The stream was silent for the whole `--timeout`, and complete events stayed in the server's buffer meanwhile.

**Cause.** The loop that sends the comments also read the data.

**Fix.** While data is read, a second goroutine flushes every 3 s, and adds a comment if the stream is between two events.

Inside an entry, the format has no room for a comment: a line break would end up in the JSON string. So the stream withholds the last 256 bytes of an incomplete line, and sends one of them in place of each comment. Proxies and read timeouts count bytes. Those last for 10 minutes, which is 20 times the default `--timeout`.

**Cost.** One goroutine for each page with data, and one copy of each event's bytes.

**Test.** `TestSubscriptionSendsCommentsBetweenEventsWhileItWaitsForData` and `TestSubscriptionIsNotSilentWithinAnEntry`.
