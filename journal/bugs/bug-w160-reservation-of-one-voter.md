# W160: one voter's reservation blocked every registry command

**Trigger.** A `network update` is killed, or loses its quorum, after only a few voters have stored its reservation. Since the fix of L55, every registry command then fails, and names `network update` without a change as the remedy. That command succeeded and changed nothing. Found by reading the fix. It was not released.

**Cause.** A registry command waits for the reservation of any one voter. The remedy signed a higher update only if the last one had lost its quorum.

**Fix.** An update without a change signs a higher one whenever it sees such a reservation. Test: `TestUpdateWithoutAChangeAbandonsTheReservationOfOneVoter`, on real processes, which failed before the fix.
