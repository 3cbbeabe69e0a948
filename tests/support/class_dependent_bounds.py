"""A model whose Lipschitz bound differs between the nodes of a cluster."""

import resource
from collections.abc import Callable
from pathlib import Path

from .harness import Cluster
from .model_builders import compile_slab_plugin

# A resource limit stands for the last bit of libm on another CPU.
BOUNDS_SOURCE = """#include <sys/resource.h>
static int32_t get_bounds(void* instance, int64_t step_index, int64_t step_count, double* lipschitz,
                          double* rounding) {
  struct rlimit limit;
  getrlimit(RLIMIT_MSGQUEUE, &limit);
  *lipschitz = 1.5 + 0x1p-52 * limit.rlim_cur;
  *rounding = 0;
  return 0;
}"""


def start_mixed_cluster(start_cluster: Callable[..., Cluster], directory: Path) -> Cluster:
    """Compiles slab.so, and starts two nodes, of the classes `class-0` and `class-1`."""
    compile_slab_plugin(directory, header=BOUNDS_SOURCE, members=".get_error_bounds = get_bounds")
    cluster = start_cluster(2)
    cluster.stop_nodes()
    for index in range(2):
        cluster.configure_node(index, cpu_class=f"class-{index}")
    cluster.start_nodes()
    cluster.wait_until_connected()
    for index in range(2):
        resource.prlimit(cluster.nodes[index]["pid"], resource.RLIMIT_MSGQUEUE, (index, index))
    return cluster
