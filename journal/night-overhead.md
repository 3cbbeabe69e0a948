# The reference night's task overhead

**Problem.** On 512 one-core machines, 906f353 lost 8.6% of its slot time to task overhead: the time by which finished tiles exceed
their price. Nobody had divided it into its parts, and no night had run on machines with several cores.

**Questions for real machines.** Processes on one host have no tunnels and no hypervisor of their own, and do not share a core with their daemon.

1. Which processes take that time on a one-core machine, and how many packets, bytes and wake-ups does a step cost? 26 machines hold two gangs of the
   night's size, which is the smallest cluster with runs side by side.
2. Do gangs stay within machines of 8 cores, and what does a night then lose? 8 such machines hold 5 runs.
3. With the final code, what are makespan / floor on 512 one-core machines with compute nodes and replacements, and on 64 machines of 8 cores?
