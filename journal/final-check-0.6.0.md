# The independent check of 0.6.0

**Question.** Does the release keep its promises after its last fixes? A model that wrote none of them recorded the histories and ran the upgrades. The other rows are the authors'.
All ran on one host of 32 cores, mostly at a load of 50 to 100.

**Result.** The histories and upgrades showed no loss and no wrong answer. The tests of the last fixes did find some, in inputs and merges; the README lists those that are open.

| Part | Commit | Result |
|---|---|---|
| Histories | cecbd24b | 16 histories: 1,701 runs, 45,595 requests, 360 faults. Of 12 reports, 3 are documented effects of a restore, and 6 a timeout of the checker. The other 3 are probably that too; their run was not seen to end. |
| Upgrades from five releases, with kills | cecbd24b | 397 runs and 474 interrupted starts; `PARAREAL_UPGRADE_KILL_SEED=41` passes 42 tests |
| New seeds | cecbd24b | 0 of 10,000 failed. Of 20,000 others at 2b868087, one did: see [test-1](bugs/test-1-simulator-exemptions.md). |
| Planted bugs | ac3979ee | 84 of 84, after [two repairs](bugs/test-1100-planted-bugs-were-outdated.md) |
| The 215 cases of 0.5.0's bugs | cecbd24b | 205 pass, and the open wrong-100 shows. Nine failed in their set-up; see below. |
| Their controls | cecbd24b | 210 pass. The other five failed in their set-up, and pass at 4e589674. |
| Every job key with every operation | 61e86c28 | 383 combinations pass, and 4 are refused as documented. The C and command models' were stopped for lack of time; at 2b868087 one of them had timed out, and the rest passed. |
| A local night | 4e589674 | 105.9 s, 5 of 5 runs checked, no stall or blame |

After cecbd24b, the relinking of [wrong-1133](bugs/wrong-1133-merge-forgets-an-ancestor.md) was undone, and refusals of inputs were added. Only the cases of recovery and inputs, and 186 runs of random merges, were repeated for those.

**Failed set-ups.** Sandboxes that start together wait for one lock of the kernel's mounts, so cases with many launches exceeded their timeouts. Eight of the nine pass with less load.
hang-120's set-up also has a race: a second run sometimes starts beside a limit of one, in 2 of 16 trials and 6 of 16 at 2b868087.
The ninth, of loss-132, allows 25 s to recompute a released state. It failed twice with about 150 launches to repeat, as it did once at 2b868087. With 200 s, one trial of 95 launches was delivered.

**What failed.** Most bugs that the tests of fixes found were caused by those fixes. Three kinds of rule were built and then undone, since each traded one wrong answer for another: guesses about which restart file a
model reads (hang-902), about which zeros are land (input-232), and the renaming of links in a merge (wrong-1133). Changes that only refuse caused no new silent error by themselves, but left some valid files without a key (wrong-1280, wrong-1281).
