# loss-18: a reinstalled first seed founds a second cluster

**Found by** an independent test of client histories, run by a model, which reproduced this documented limit.

**Symptom.** Two of three seeds were reinstalled during a partition. They founded a cluster, which called a complete run unknown.

**Cause.** The first seed took 3.5 s of silence from the other seeds as evidence that there was no cluster.

**Fix.** It founds a cluster only once every seed and every former member has answered that it is in none. With several
seeds it also waits 3.5 s, in which any reachable member sends it a heartbeat, and it never founds after a member has answered.

**Cost.** A first start needs all seeds, and takes 3.5 s. The Slurm script therefore has one seed.

**What has no fix.** All seeds lose their disks and their `.members` files, and no other member is reachable.
Their files and the messages that they receive then equal those of a new installation, which must found a cluster. Attempts to
refute this:

| Idea | Why it fails |
|---|---|
| A cluster ID in the configuration | A reinstallation deploys the same files as the first installation. |
| An explicit founding command | It works, but no documented first start would work any more, and an installation script repeats it. |
| All hosts as seeds | It narrows the case, and an operator may configure it. Hosts that are added later are not in the deployed lists. |
| A longer wait | A partition can outlast it. |

When the partition heals, the two clusters exchange nothing ([loss-12](loss-12-clusters-merge.md)), so the old one keeps its runs.

**Tests.** `test_reinstalled_first_seed_waits_for_the_other_seeds` and `test_reinstalled_only_seed_rejoins_its_cluster` in
`tests/cluster/test_cluster_identity.py`. `tests/known_issues/test_cluster_identity.py` shows the remainder.

**Independent check.** An independent test, run by a model, checked the argument above, and refuted its condition that no
member is reachable. An only seed skipped the 3.5 s, admitted another empty node, and then kept its new identity although three
members reached it. An only seed now waits too, which costs 3.5 s at its first start. The exception is a node on 127.0.0.1 with
`seed_addresses = []`, as `cluster up` configures the founder of a new local cluster. Letting any cluster without runs give up its
identity was rejected: nodes that start without their mounts would retire their intact disks.
`test_reinstalled_only_seed_founds_no_cluster_with_an_empty_node` shows it.

The simulator's founder starts as that of `cluster up` does, so every test keeps its schedule. With the wait,
`NodeLinkDefectTest` got another schedule, in which a node with low bandwidth delayed a run by 63 s; the limit is 60 s.

**Every seed's member list.** The argument assumed that only the first seed has a `.members` file. Every node now has one, and an
empty seed tells the founder while its own former members have not answered. The case that remains needs all seeds to lose both their
disks and those files. `test_member_list_of_any_seed_prevents_a_second_founding` shows it.

**A late member list.** `test_old_disk_of_sole_survivor_waits_for_later_members` failed once on a loaded machine. In a repetition, the old disk
served clients alone, because the node had stopped before it wrote its list: the write waited for a tick, and then for the transfer thread,
which has a low priority. A node now stores the list when it joins and when it learns of its first peer. `test_sole_survivor_lists_later_members_although_transfer_thread_starves` shows the fix.

That fix wrote on the event loop only if the file named no present member. A review, run by a model, found that a crash could still lose the list of
a first join, or a later addition, after the node had acknowledged that roster. The metadata committer now writes the file, before the batch with the same
change, and the special case is gone. The cost is one file replacement before such a commit. A list of 16 or more addresses follows a rumor only at the next tick.
`test_crash_loses_no_stored_member_from_member_file` shows the fix.

**Superseded** by [explicit founding and recovery](../founding-and-recovery.md), which replaced these mechanisms and their tests.
