# Release numbers, terms and invariants

## Release numbers

Every release printed 0.1.0, and the documents named releases by hash or by format. A user could not tell which upgrade steps applied.

| Release | Commit | Format |
|---|---|---|
| 0.1.0 | 2bae420 | 1 |
| 0.1.1 | 0dc9f34 | 1 |
| 0.2.0 | 156272f | 2 |
| 0.3.0 | 8fb0f03 | 3 |
| 0.4.0 | 906f353 | 4 |

The minor number is the format of the messages, so the older entries of this journal still read correctly. 0dc9f34 could not be 0.1.0: a stored cluster of the first build already had that name.

| Where the number is defined | Result |
|---|---|
| `project()` in CMake | `pip install ./python` runs no CMake, so the Python package needed a second copy. |
| A file at the root | A source distribution of `python/` lacks it. |
| `python/parareal/_version.py` | Chosen. CMake reads it, and setuptools takes the attribute. |

The version was a macro on every compiler's command line, so a new number recompiled everything. Seven sources now include a generated header.
`openapi.yaml` keeps the version `1`, which is that of the paths.

## The changelog

It had 39 KB, and told a user of 0.3.0 to adopt rules of 0.4.0 that 0.5.0 removes, such as `NAME.build-id`, `permanently_lost` and founding by seeds.
Nobody installs the releases between, so the older sections now have only the steps that hold for the latest release. The list of 0.4.0's costs is in the guarantees
and in that commit's changelog. 27 KB remain.

## Terms

| Was | Is | Why |
|---|---|---|
| `protocol/client` | `protocol/requests` | It is the server's side. |
| `src/gang` | `src/gang_runtime` | It stood beside `protocol/gangs`. |
| A gang's coordinator | Its driver | The iteration promises to have no coordinator. |
| A gang's roster | Its member list | The roster lists storage nodes. |
| A retired slice | An obsolete one | Disks are retired. |
| The simulator's `NodeContext` | `SimulationContext` | The protocol has that name. |

"Member" still means a node of a cluster, a worker of a gang and a run of an ensemble. All three are in public names, so the glossary says so instead.

## Invariants

[One page](../docs/internals/invariants.md) lists them by layer, and a test compares it with the build's layers. A comment in each directory had no obvious file to be in.
`placement`, `runs`, `execution` and `queue` had no `CHECK`, and now have one each.

Two were rejected. That grants sum to at most the slots depends on peers' demands, which nothing validates because they are hints, so a `CHECK` would let one wrong
demand abort every leader. That merges commute cannot be seen on one node. Both keep their property tests.

## Linked libraries

The package's notice omitted xxHash, whose header is compiled in, because its test named four libraries by hand. The test now takes them from `scripts/packages.txt`.
libelf (LGPL) is static so that a node needs only glibc. The notice gives its source and the option with which to link another build.

## The commits of published figures

`docs/performance.md` names the release that a build led to. These are the builds.

| Figures | Commit |
|---|---|
| A night on 64 real machines; one run on 512 | 4da02e0; c8f9f52 |
| Machines that come and go | 8989d98 to 03aa984 |
| Without splitting; its secant night | 473b526 and 388522b; a0c3fafb |
| The single sweep's work, and runs without artificial cost | 0d31dd3 |
| Uneven costs, priorities and hangs | 0d62871 |
| Clients and the study; the latency schedule | 8086a72; 1b84bc8 |
