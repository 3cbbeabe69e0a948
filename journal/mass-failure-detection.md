# Detection of mass failures

## Problem

A node watched 16 neighbours, and gave each replacement 10 s. Finding 59 deaths among 64 nodes took 36 s, and 507 among 512 took 442 s.

## Options

| Option | Verdict |
|---|---|
| Gossip the age of every node's last heartbeat | Not built: 1,000 entries in every heartbeat, all day. |
| Probe all nodes once most neighbours are silent | Not built: a million handshakes, also when the host is merely overloaded. |
| Each node probes its ring successors, up to the first that answers | Chosen. Each dead node has one responsible survivor, and a single death costs at most four probes a second. |

A node whose own link is down would suspect everybody, and spread that when it returns. It therefore needs one answer before a probe leads to a suspicion.

## Steps

Simulated seconds until every survivor knew all deaths, one seed each.

| Version | 100 nodes, 1 to 20 survivors | 1,000 nodes, 20 survivors | 100 survivors |
|---|---|---|---|
| First sweep | 11 to 45.5 | | |
| A newly chosen neighbour does not end a sweep, and the answering node is kept in contact | 10 to 11.25 | 18 | 21 |
| Rumors go to the nodes that have just sent heartbeats | 9.75 to 11.25 | 16 | 17 |
| Survivors also probe random nodes | the same | 16.75 | 15.75 |
| What a survivor pulls spreads as a rumor | | 12 | 10.75 |

The wrong guess was that the survivors' graph was too sparse. A trace showed about ten contacts per node, and all suspicions raised after 9 s. Small batches
died out as rumors, and pulls spread them at about one hop a second. The last step was not measured without the random probes, which may be unnecessary.

With 1, 2, 5, 10, 20, 30, 50, 70, 100, 200, 333 and 667 survivors of 1,000, the final version took 6.75 to 12 s. A node that dies within 10 s of its join, while the view keeps
changing, may take that much longer, because rings are chosen again at most that late.
