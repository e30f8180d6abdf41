# `sslrootcert=system` trusted no certificate

**Found by** an independent tester (a model), on real processes.

**How it showed.** The documented URL failed with "certificate verify failed" for a server that the machine trusts.

**Cause and fix.** The OpenSSL in psycopg's wheel has its own default directory. With that option, the process now sets `SSL_CERT_FILE` and `SSL_CERT_DIR` to Python's default paths, unless either is set. Passing a file to libpq instead would miss a system that has only the directory.

**Test.** `test_system_root_certificate_is_the_trust_store_of_the_machine`. The tester's script, with a real TLS server, passes too.
