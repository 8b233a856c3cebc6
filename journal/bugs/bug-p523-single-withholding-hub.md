# P523: in a very large network, voters cannot exclude one withholding hub

**Trigger.** One hub answers pings but sends no chunks, and fewer than four of its relays are voters. With 50,000 members and 40 hubs, a hub has about 1.5 such relays, by calculation. That size was not run. Nothing is lost: the hub's relays hedge in every round.

**Cause.** [Only voters' complaints count](../decisions/hub-supervision.md), and a fault needs a margin of four, at that hub or over all hubs. A lower margin would let two hostile voters exclude an honest hub.

**Not tried.** The publisher could add up a hub's margins over several rounds, or poll a random sample of its relays.

**Test.** `TestThreeVotersExcludeASingleHub` is an expected failure, with a network of three members in place of a large one.
