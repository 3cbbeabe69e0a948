"""A real S3 server on loopback: SeaweedFS, which scripts/test installs."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import botocore.config
import botocore.exceptions
import botocore.session
import pytest

from support.harness import REPOSITORY, wait_until

ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test/secret+key"
BUCKET = "results"
SERVICES = ["master", "volume", "filer", "s3"]
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout s3.key -out s3.crt -subj /CN=test "
    "-addext subjectAltName=IP:127.0.0.1"
)


class S3Server:
    def __init__(
        self, process: subprocess.Popen[bytes], port: int, tls_port: int, ca_file: Path
    ) -> None:
        self.process = process
        self.store = {
            "endpoint": f"http://127.0.0.1:{port}",
            "bucket": BUCKET,
            "access_key_id": ACCESS_KEY_ID,
            "secret_access_key": SECRET_ACCESS_KEY,
        }
        self.tls_store = self.store | {"endpoint": f"https://127.0.0.1:{tls_port}"}
        self.ca_file = ca_file
        session = botocore.session.Session()
        for name in ("config_file", "credentials_file"):
            session.set_config_variable(name, os.devnull)
        self.client = session.create_client(
            "s3",
            region_name="us-east-1",
            endpoint_url=self.store["endpoint"],
            aws_access_key_id=ACCESS_KEY_ID,
            aws_secret_access_key=SECRET_ACCESS_KEY,
            config=botocore.config.Config(
                proxies={}, retries={"max_attempts": 0}, defaults_mode="legacy"
            ),
        )

    def create_bucket(self, name: str) -> bool:
        """Returns whether the bucket accepts objects."""
        errors = (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError)
        with contextlib.suppress(*errors):
            self.client.create_bucket(Bucket=name)
        with contextlib.suppress(*errors):
            self.client.put_object(Bucket=name, Key="probe", Body=bytes(4096))
            return True
        return False

    def download_directory(self, url: str, parent_directory: Path) -> Path:
        """Copies the objects under an s3:// URL, and returns their directory."""
        bucket, prefix = url.removeprefix("s3://").split("/", 1)
        directory = parent_directory / Path(prefix).name
        paginator = self.client.get_paginator("list_objects_v2")
        for entry in paginator.paginate(Bucket=bucket, Prefix=f"{prefix}/").search("Contents"):
            path = directory / Path(entry["Key"]).relative_to(prefix)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self.client.get_object(Bucket=bucket, Key=entry["Key"])["Body"].read())
        return directory


def reserve_port(stack: contextlib.ExitStack) -> int:
    """A bound socket that does not listen keeps other programs from getting the port."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation.getsockname()[1]


@contextlib.contextmanager
def start_s3_server(directory: Path) -> Iterator[S3Server]:
    """Skips the test if SeaweedFS is not installed."""
    search_path = f"{REPOSITORY / 'build/tools/seaweedfs/bin'}:{os.environ['PATH']}"
    executable = shutil.which("weed", path=search_path)
    if executable is None:
        pytest.skip("SeaweedFS is not installed; scripts/test needs micromamba to install it")
    identity = {
        "name": "test",
        "credentials": [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}],
        "actions": ["Admin", "Read", "Write", "List"],
    }
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    (directory / "data").mkdir()
    subprocess.run(CERTIFICATE_COMMAND.split(), cwd=directory, check=True, capture_output=True)
    options: dict[str, object] = {
        "dir": directory / "data",
        "ip": "127.0.0.1",
        "ip.bind": "127.0.0.1",
        "master.telemetry": "false",
        "master.peers": "none",
        "master.volumeSizeLimitMB": 1024,
        "volume.max": 100,
        "volume.minFreeSpace": 0,
        "filer.localSocket": "filer.sock",
        "s3": "true",
        "s3.config": "s3.json",
        "s3.cert.file": "s3.crt",
        "s3.key.file": "s3.key",
        "s3.localSocket": "s3.sock",
        "s3.port.iceberg": 0,
    }
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory / "data")
        ports = {"s3.port.https": reserve_port(stack)}
        for service in SERVICES:
            ports[f"{service}.port"] = reserve_port(stack)
            grpc_port = ports[f"{service}.port.grpc"] = reserve_port(stack)
            socket_path = Path(f"/tmp/seaweedfs-{service}-grpc-{grpc_port}.sock")
            stack.callback(socket_path.unlink, missing_ok=True)
        arguments = [f"-{name}={value}" for name, value in (options | ports).items()]
        log_file = stack.enter_context((directory / "server.log").open("w"))
        process = stack.enter_context(
            subprocess.Popen(
                [executable, "server", *arguments], cwd=directory, stdout=log_file, stderr=log_file
            )
        )
        stack.callback(process.kill)
        server = S3Server(process, ports["s3.port"], ports["s3.port.https"], directory / "s3.crt")
        wait_until(lambda: server.create_bucket(BUCKET), timeout_s=120)
        yield server
