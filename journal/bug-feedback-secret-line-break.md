# The token file's bytes gave a `Router` another key than the server's

**Found by** an independent tester (a model).

**How it showed.** With `feedback_secret=path.read_bytes()`, the server refused the `Router`'s IDs with 404.

**Cause.** The file ends in a line break, which the server strips.

**Fix.** The key is derived from the stripped secret. Both spellings are tried for IDs of release 0.3.0.

**Test.** `test_bytes_of_the_token_file_give_the_servers_key`.
