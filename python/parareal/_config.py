"""The client configuration file that `parareal cluster up` and `cluster init` write."""

import os
import re
import ssl
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from parareal.errors import ConfigurationError

_KEYS = ("api_urls", "token_file", "certificate_file", "cluster_id")


@dataclass(frozen=True)
class ClientConfig:
    path: Path
    api_urls: tuple[str, ...]
    token: str = field(repr=False)
    tls_context: ssl.SSLContext
    cluster_id: str | None

    def __reduce__(self) -> tuple[object, ...]:
        """A pickle has the path only, so that it does not disclose the token."""
        return read_config, (self.path,)


def read_config(path: str | os.PathLike[str] | None) -> ClientConfig:
    """Reads `path`, or else the file that PARAREAL_CONFIG names."""
    path = path or os.environ.get("PARAREAL_CONFIG")
    if not path:
        raise ConfigurationError("no cluster is configured; pass config or set PARAREAL_CONFIG")
    try:
        return _parse_config(Path(path).absolute())
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"{os.fspath(path)}: {error}") from error


def _check_is_no_backup(directory: Path) -> None:
    """The backup of a local cluster has the original's addresses, token and ID."""
    has_markers = [
        os.path.exists(path / "needs_recovery") for path in directory.glob("node-*/data")
    ]
    if has_markers and all(has_markers):
        raise ValueError(
            "it belongs to a backup, whose nodes have the file needs_recovery, and addresses the "
            f"original cluster; run `parareal cluster recover --directory {directory}` first"
        )


def _parse_config(path: Path) -> ClientConfig:
    _check_is_no_backup(path.parent)
    table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    if unknown_keys := sorted(table.keys() - _KEYS):
        raise ValueError(f"unknown key {unknown_keys[0]}; expected one of {', '.join(_KEYS)}")
    urls = table.get("api_urls")
    if not (isinstance(urls, list) and urls and all(map(_is_http_url, urls))):
        raise ValueError(f"api_urls={urls!r} is invalid; expected a list of http(s):// URLs")

    def resolve_file(key: str) -> Path:
        if not isinstance(table.get(key), str):
            raise ValueError(f"{key}={table.get(key)!r} is invalid; expected a path")
        return path.parent / str(table[key])

    # All nodes share one certificate, so the client trusts exactly that one, under any host name.
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname = False
    tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
    if "certificate_file" in table:
        tls_context.load_verify_locations(resolve_file("certificate_file"))
    token = resolve_file("token_file").read_text(encoding="utf-8-sig").strip()
    if not (token and token.isascii() and token.isprintable()):
        raise ValueError(f"token_file={table['token_file']!r} does not hold one line of ASCII")
    cluster_id = table.get("cluster_id")
    if cluster_id is not None and not (
        isinstance(cluster_id, str) and re.fullmatch(r"[0-9a-fA-F]{16}", cluster_id)
    ):
        raise ValueError(f"cluster_id={cluster_id!r} is invalid; expected 16 hexadecimal digits")
    api_urls = tuple(url.rstrip("/") for url in urls)
    return ClientConfig(path, api_urls, token, tls_context, cluster_id)


def _is_http_url(value: object) -> bool:
    return isinstance(value, str) and value.startswith(("http://", "https://"))
