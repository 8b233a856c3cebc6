# Where the time goes with 6,000 members

**The questions.** Do the hubs, the publisher and the promises hold at the brief's size, through the whole fault timeline with its power loss? The redesigns have run with only 1,000 real members and seven hubs, where a hub has a sixth of the trees and the publisher a sixth of the attestations. And where does a member's wait go at that size? One 32-core machine carries about 280 members, so neither can be answered there. The smallest cluster that carries 6,000 members at scale 8 has about 2,000 cores.
