// Package assignment holds the pure functions by which all nodes derive the same
// roles from the directory. Two nodes with different directories may disagree,
// which costs time but never a right answer. The directory testdata has test vectors.
//
// # Notation
//
// Only ordinary members, which have under 128 columns, count as custodians here, and publishers do not count as
// full-custody nodes. In a round, h is the header hash and S the stripe count. le64 reads the first 8 bytes as a
// little-endian integer, and mix (HashNode) wraps at 64 bits:
//
//	mix(id, salt):  x = le64(id) + (salt+1)*0x9e3779b97f4a7c15
//	                x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
//	                x = (x ^ x>>27) * 0x94d049bb133111eb
//	                return x ^ x>>31
//
// # Roles
//
//   - Temporary custodians of column c are the nodes without it for which mix(id,2^32+c)/2^64 is below 8 divided by
//     the record count, clamped between 1/64 and 1/8.
//   - Release order. A column below 64 sends its even stripes first, and any other column its odd ones. The w-th
//     stripe in that order, from 0, is in wave w, and leaves the publisher at position 128*w+c.
//   - Rebuilders. Sort the ordinary members by mix(id,le64(h)+128). Stripe s has up to 16: the one at index s, and
//     each next one S further on, cyclically, advancing by one past any that it already has. The custodians of c with
//     the lowest mix(id,le64(h)+c) request that column from them.
//
// # Trees
//
// Forest explains the purpose of each step. Stripe s of column c travels in tree t=6*c+s%6. Advertised rates are
// clamped between 1 and 10^12, a missing downlink equals the uplink, and a median is the lower one. Fractions are IEEE
// doubles, and round rounds halves up. class(x) is 1 if 1/1.7<x<1.7, and otherwise 2^round(log2(x)).
//
// A flagged record, which has HasTypicalRates, counts with the upper median, in each direction, of the unflagged records of its sample,
// or with its own rates if there are none. The sample of a full-custody node is all full-custody nodes. That of an
// ordinary member is the ordinary members among the 256 records with the lowest node IDs.
//
//  1. Take the 512 ordinary members with the lowest node IDs. L is 8 times their median uplink, or the highest lower
//     cap at which the fastest fifth of them has no more uplink than the others. U is the mean of their uplinks capped
//     at L, and C their mean custody count. N is the record count less the full-custody nodes.
//  2. A full-custody node's rate is its slower direction, capped at 8 times the median of those. It is a hub if that
//     exceeds L or an eighth of the highest. R is the hubs' total.
//  3. A tree's wave is that of its stripe in a round of 6 stripes. For wave 0, wave 1 and the other waves in turn,
//     sort all pairs of such a tree and a hub by mix(id,2*2^32+t)%2^32, then node ID. Match each pair in turn, unless
//     the tree has a hub or the hub has ceil(T*w/W) trees, where T is 128, 256 and 768. A hub's weight w is
//     max(1,1024*class(rate/M)), where M is the upper median of the hubs' rates, and W is the total weight.
//  4. Let n=N*C/128, r=R/(N*U) and p=R/(P*n), where P is the highest uplink in an unflagged publisher's record.
//     Without one, p is 0. If over two thirds of either sample are flagged, p is 0 and r=min(1/5,40*H/N) for H hubs.
//     Let q=r/(1+r). If max(q,p)>=1/12, hubs feed all trees, and both the relay share and the first-tier share f are
//     max(1-1.6*(1-q),min(1/6,max(q,p,2/n))), rounded to a multiple of 1/48. Otherwise the relay share is 1/6, f is
//     min(1/6,max(g,b(6/n))) with g=b(max(0.6*r,p)), and hubs feed the share g/f of the trees. b rounds to 4
//     significant bits. A hub feeds the tree at release position i if the fraction of i times the golden ratio is
//     below that share.
//  5. A member with k columns, j of them below c, has the rank that is defined below in a tree of wave w.
//  6. Let m be the relay share times the column's custodian count. If m<=16, the tree's relays are the max(1,round(m))
//     custodians of lowest rank. Otherwise they are those whose rank is at most the relay share.
//  7. In order of rank, the first tier has one relay if no hub feeds the tree, all relays if f is the relay share, and
//     otherwise f times the custodian count, rounded and at least 1. Each further tier is 8 times as large as the one
//     before.
//
// In the rank, index/6 is an integer division:
//
//	offset   = mix(id, 3*2^32)
//	index    = (w*k + j + (offset>>32)) % (6*k)
//	position = ([0,2,4,1,3,5][index%6]*k + index/6 + offset%2^32/2^32) / (6*k)
//	rank     = position / class(min(uplink,L)/U*C/k)
package assignment
