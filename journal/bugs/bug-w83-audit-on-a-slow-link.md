# W83: `audit` on a slow client link failed healthy members

**Found by** model testers on real processes. With 60 members and a client downlink of 1 or 0.5 Mbit/s, `audit` called 20 and 30 healthy members `unreachable` or `silent`. The registry commands took such members for dead when they seated a committee.

**Cause.** The client checked 128 members at once, and its own handshakes and replies filled its link. The check for an outage did not notice, because other replies kept arriving.

**Fix.** `CheckMembers` repeats the checks that got no answer with a quarter of the concurrency, as long as more than 32 ran at once or other answers took over half of the timeout. A repeated check requests the same cell, so silence gains a member nothing. `audit`, `ListLiveMembers` and the seating of a committee use it.

A lower fixed concurrency was rejected, because no value suits both a slow link and thousands of dead members.

**The search for lost rounds** had the same mistake. At 0.25 Mbit/s, `--all-rounds` called 11 intact rounds lost, because the second read of [W74](bug-w74-audit-after-partial-outage.md) ran 32 at a time too. Failed rounds that members claim are now read again one at a time, and undecided rounds are included. If one is readable or the search times out, the audit is repeated with 8 rounds at a time instead of 256, and then with one. Replies to canceled requests filled the link for minutes, so the client first closes its connections.

**Cost.** In a network of over 32 members, each dead member is dialed twice. That adds one timeout of 10 s to an audit for every 32 dead members. A repeated audit reads rounds more slowly, and a third failure ends it with an error.

**Tests.** `TestAuditOnASlowLinkFailsOnlyDeadMembersAndLostRounds` and `TestClientOnASlowLinkListsEveryLiveMember` fail without the repetition, and `TestAuditOfAllRoundsOnASlowLinkLosesNoIntactRound` without the lower concurrency or the closed connections. On real processes, the same audits fail no member and take 19 s and 30 s. The false loss showed only on real processes, where that audit of 24 members now loses no round, but takes 24 minutes and all three attempts.
