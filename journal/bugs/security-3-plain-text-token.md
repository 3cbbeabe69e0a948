# security-3: the executable sent the token in plain text

**Found by.** An independent test of earlier tests' leads, run by a model.

**Symptom.** With `http://` for a remote host in `client.toml`, every request carried the token unencrypted.

**Cause.** Only the Python client refused such a URL.

**Fix.** Without TLS, `send_http_request` opens sockets only to this host. It checks the resolved address, so the
spelling of the URL does not matter, and the holders' URLs that a node returns are covered too.

**Cost.** A plain HTTP proxy on another host no longer works.

**Test.** `test_client_refuses_plain_http_to_another_host`.
