# A host from a libpq service file got no TLS by default

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `?service=firm` and a remote host in the file, the password went in plain text to a server that declined TLS.

**Cause.** A regression of the fix in `bug-store-url-differs-from-libpq.md`, which made service files work. The default of `verify-full` depended on the hosts in the URL and the environment.

**Fix.** A host that comes from a service counts as remote.

**Cost.** A service on loopback without TLS needs `sslmode=disable` in the URL.

**Test.** `test_remote_server_is_verified_by_default`.
