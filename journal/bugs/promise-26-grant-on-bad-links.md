# promise-26: a node with bad links kept a stolen solve

**Found by** `NodeLinkDefectTest`, after a change to the founding of clusters shifted its schedule.

**Symptom.** A node with low bandwidth delayed a run by 63 s, where the test allows 60 s.

**Cause.** The node stole a solve before it reported its bad links. It never received the input, but its messages arrived, so it
renewed the grant without end. Two hedges on idle slots were displaced by other solves, and each doubled the deadline of the next.

**Fix.** A lender revokes its grants to a node that is excluded for bad links.

**Cost.** A solve that such a node has started is repeated, as its output would be.

**Test.** `NodeLinkDefectTest`. The simulator's founder has its seeds again; omitting them had only avoided the schedule.
