"""A bucket as the store. It needs the tests' S3 server, and therefore PYTHONPATH=tests."""

import contextlib
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

from support.s3_server import BUCKET, S3Server, start_s3_server


class BucketStore:
    def __init__(self, server: S3Server) -> None:
        self.config_keys: dict[str, str] = server.store
        self._server = server

    @contextlib.contextmanager
    def interrupt_access(self) -> Iterator[None]:
        """The paused server later executes the requests of nodes that have since been killed."""
        self._server.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._server.process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def open_run(self, run_id: str) -> Iterator[Path]:
        """Downloads a data set's metadata before it lists the chunks, in a reader's order."""
        with tempfile.TemporaryDirectory() as directory_name:
            directory = Path(directory_name)
            for prefix in self._list_names("CommonPrefixes[].Prefix", Delimiter="/"):
                if f"-{run_id}." not in prefix:
                    continue
                for suffix in (".zmetadata", "temperature/", "slice_"):
                    for key in self._list_names("Contents[].Key", Prefix=prefix + suffix):
                        (directory / key).parent.mkdir(parents=True, exist_ok=True)
                        content = self._server.client.get_object(Bucket=BUCKET, Key=key)["Body"]
                        (directory / key).write_bytes(content.read())
            yield directory

    def _list_names(self, expression: str, **parameters: str) -> list[str]:
        paginator = self._server.client.get_paginator("list_objects_v2")
        pages = paginator.paginate(Bucket=BUCKET, **parameters)
        return [name for name in pages.search(expression) if name]


@contextlib.contextmanager
def open_bucket_store(directory: Path) -> Iterator[BucketStore]:
    directory.mkdir()
    with start_s3_server(directory.resolve()) as server:
        yield BucketStore(server)
