# When a node may call itself complete

A run on 129,600 retained rounds with real processes showed two false reports.

**A refused configured count.** A new full-custody node had no headers, so the check of its disk counted every round as full, and refused 128 columns. It backfilled 8, reported no missing column, and rose only 295 s later. A script trusted that report and removed the only other full-custody node.

- Assuming small rounds instead would advertise columns that do not fit, and an advertisement cannot shrink.
- Calling the node incomplete whenever its offer is refused would never end on a disk that is really too small, or in a chain with skipped numbers.
- **Chosen:** a refusal that assumed sizes is outdated by any later commit of an earlier round. The check is then repeated within an interval, and the node is incomplete until a check has seen everything that it has stored.

**A count that started far too low.** After a rise it read 864 of about 54,500 columns, because only scanned pages counted.

- The added columns times the retained rounds needs no scan, but overstates the count 19 times in that network, whose rounds are mostly empty. It also does nothing for a restart during a backfill.
- **Chosen:** each unscanned page is assumed to lack as much as the last scanned one. In the simulated test the first figure went from 25% of the truth to within 10%. After an outage it is too high until the scan has passed the outage.
