# P719: an idle subscriber got 410 when it reconnected

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A namespace is idle for a retention window, and its stream then reconnects. The client had missed nothing.

**Cause.** The heartbeat had the cursor as an ID without data. `eventsource` 4.1.1 ignores such an ID, and no application can store it.

**Fix.** Once the last cursor that came with data is a quarter of the window old, an event named `cursor` has the current one. The example stores it. Sending that event with every heartbeat would have broken more programs that take all data for entries.

**Cost.** Such a program must skip that event if its namespace is ever idle for so long. A subscriber that stores only these cursors may be away for three quarters of the window.

**What failed.** The first fix took a subscriber without a cursor for one at round 0, and sent it the event after 15 s. A model tester found that. The age now counts from its first heartbeat.

**Tests.** `TestIdleSubscriberGetsItsCursorAsDataBeforeTheLastOneExpires` and `TestSubscriberWithoutACursorGetsNoEarlyCursorEvent`.
