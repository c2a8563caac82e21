# Placement

**Problem.** One volume must use 8 servers evenly at 4+2. A fleet of 600 must fill within 10% of its mean, keep each
server's peers few (f+1 bad servers in one group is what loses data), and share a dead server's rebuild among many.

| option | why not, or why |
|---|---|
| new groups for each volume | 40,000 volumes with 8 each put 3,200 groups on a server, each with its own term, and make every pair of servers peers |
| a hash of the map, as CRUSH does | a new server changes several members of a group at once, where the protocol allows one |
| fixed sets of n servers | the fewest peers, but 8 servers make one set and leave two idle, and a rebuild has n-1 sources and one target |
| a shared pool of groups, up to 12 seats on a server for each code | chosen: at most 60 peers at 4+2, a tenth of the fleet |

Only the last was built; the others fell on the arithmetic shown. Twelve is the first round number at which a server that is
one seat short, as some must be after servers are added, is still within 10% of the mean.

A volume takes 8 to 16 groups, the least number that gives every server the same share of its seats if there is one (8 for 8
servers, 14 for 7), and 4 if it is tiny. It takes the group whose members it uses least so far, and of those the emptiest.

Rebalancing evens out seats and not bytes. Reported usage is a server's own word, so a liar could draw data to itself, and
provisioned bytes would set data moving whenever a large empty volume is made. The price: disks of different sizes get equal
shares until one says that it is full, and "fill" below is provisioned bytes, not written ones.

**Measured** in the manager's tests, with make-believe servers: 600 in 30 racks, 2,000 volumes of 10 to 160 GiB.

| | fill, of the mean |
|---|---|
| as placed | 0.959 to 1.050 |
| 6 servers added, taking any seat of any server with 12 | 0.898 to 1.061 |
| the same, with the fullest server giving its heaviest group | 0.936 to 1.037 |

**Wrong guess.** That equal seats would do by themselves: the second row misses the 10%. The heir and the donor both end a seat
short, so it matters which seat goes. Either way 66 of 7,200 seats move, which is 0.92% for 1% more servers.
