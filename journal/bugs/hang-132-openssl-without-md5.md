# A delivery aborted its node where OpenSSL has no MD5

**Found by** a reading of the delivery's code, and shown by an independent test, both run by models.

**Symptom.** With an `OPENSSL_CONF` that disables MD5, one job with `deliver_to` aborted two of three nodes in turn.

**Cause.** The statically linked OpenSSL reads the host's configuration, and a `CHECK` followed the digest.

**Fix.** MD5 comes from a library context of its own, which has no configuration. It serves only as S3's checksum. Returning an error would have left such hosts without delivery. No real FIPS module was tried.

**Test.** `VersionsDoNotDependOnTheConfigurationOfOpenSsl`.
