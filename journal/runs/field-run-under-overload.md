# 2,100 real members under overload

## The questions

One machine cannot run enough members to answer these, because the collapse of 754bae65 came from traffic that grows with the members, and from a committee of 255:

1. With thousands of members on crowded hosts, do intervals of 2 s and 1 s slow the network down instead of stopping it, without a failover, and does it recover within three intervals?
2. How long does the first round take after mass restarts?
3. Does `network update --replace-committee` repair a lost quorum at that size?

The layout is that of the run which found the collapse, so that the figures can be compared: 2,100 members on 50 machines of 8 cores, 12 hubs with 2 cores, two publishers with 4, and one machine for the clients.
