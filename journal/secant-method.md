# A fitted map instead of a costly chain

**Problem.** Without splitting, the `plug-in` night took 16.7 h. Its model's only coarse solver is the fine one with a longer step, at 0.03 to 0.5 of the cost,
and a chain of 0.5 takes 15 h on any number of machines. The night's work needs only 2.34 h x W, or about 4.5 h.

W is the work and P the critical path, both over one serial solve; g is the cost of G.
