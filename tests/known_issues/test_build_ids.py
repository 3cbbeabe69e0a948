"""Separate builds of a model that NAME.build-id declares equal."""

import mmap
import shutil
from pathlib import Path

from harness import Client
from model_builders import SLAB_JOB, write_slab_python_model

from .support import assert_promise, known_issue


@known_issue("promise-25")
def test_build_id_stands_for_python_extension_module(model_directory, model_environment, make_job):
    """The module's bytes are in the model's source_digest, which the build ID does not replace."""
    (model_directory / "slab.build-id").write_text("1\n")
    # Any extension module will do, and one of the standard library needs no Python.h.
    extension_path = Path(shutil.copy(mmap.__file__, model_directory))
    write_slab_python_model(model_directory, header="import mmap")
    client, job_path = Client(environment=model_environment), make_job(**SLAB_JOB)
    digests = set()
    for _ in range(2):
        extension_path.write_bytes(extension_path.read_bytes() + b"another build")
        digests.add(client.read_json("run", job_path, "--in-process")["problem_sha256"])
    assert_promise(len(digests) == 1, digests)
