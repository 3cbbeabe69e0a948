"""A transfer that advances is progress of `cluster remove`."""

import itertools
from collections.abc import Callable
from pathlib import Path

from support.faults import install_link_proxies
from support.harness import Cluster
from support.large_states import MIB, compile_bulk_model

RETRY_TIMEOUT_S = 6
TRANSFER_S = 12
STATE_SIZE_BYTES = 34 * MIB


def test_removal_lasts_as_long_as_its_transfer(
    start_cluster: Callable[..., Cluster],
    make_job: Callable[..., Path],
    tmp_path: Path,
) -> None:
    cluster = start_cluster(4)
    install_link_proxies(cluster)
    model = {"source": str(compile_bulk_model(tmp_path)), "shape": [17, 512, 512]}
    run_id = cluster.complete_run(make_job(steps=1, slices=1, tolerance=0, model=model))
    (saved_slice,) = cluster.list_slices(run_id)
    links = itertools.permutations(range(4), 2)
    cluster.link_proxies.rates_bytes_s.update(dict.fromkeys(links, STATE_SIZE_BYTES / TRANSFER_S))

    cluster.run("cluster", "remove", saved_slice["holders"][0], "--retry-timeout", RETRY_TIMEOUT_S)
