# Keys and rate limits without a store call per request

## Problem

A trial with 300 lawyers had one token: no budget for a user or a team, no way to revoke one person, and no labels unless
each application changed its request body. The largest firm has 4,000 lawyers on several gateways, and the gateway is meant
to serve thousands of requests a second on one core, while one transaction in the firm store takes milliseconds.

## Where a key is checked

| Option | Verdict |
|---|---|
| A lookup in the store, with a cache and a lifetime | The first request of each user pays a transaction, an outage locks out everyone who was idle, and unknown keys reach the database |
| Signed keys that state their own limits | A revocation still needs a list, and a new budget needs a new key |
| **Every worker holds all keys** | A request costs one dictionary lookup. Chosen |

Only the last was built. A worker asks twice a second for one random value that every change replaces, and reads all keys
when it differs. A counter would repeat after a restore. A secret has 256 random bits, so SHA-256 suffices; a password hash
would cost more than the request.

The HTTP server caches what it has resolved for a request's head. A check at that point alone would accept a revoked key
on every open connection, so the handler keeps only the digest, and looks it up again.

Keys are never deleted. Two copies merge by the higher of (revoked, revision), so a gateway's file returns what a restored
store has lost, an old file undoes nothing, and a move from SQLite to PostgreSQL needs no export. The first design counted
revisions 1, 2, 3. A change on a restored store would then lose to the lost change before it, so a revision is at least the time.

A team's limits are in the config, not in a key. With a team's key as their holder, revoking it would lift them.

## Rate limits

| Option | Verdict |
|---|---|
| Each worker gets an equal share | A kept-alive connection stays on one worker, so a user would get 1/8 of the limit with 8 workers |
| Leases, as for budgets | A user's first request on each worker would wait for the store |
| **Each worker has the whole bucket, and adds what the others report** | Chosen |

Each worker writes one row with its last five batches of counts, and reads the others' rows. The cost does not grow with the
number of requests. In the seeded test, four workers under five times the limit admit within 3% of what one bucket would, with
even load, with all load on one, and with shares of 20:5:1:0. The price is that a burst within one exchange can take the
limit once on each worker. The excess stays in every bucket, so the average holds. The workers of one machine [now share a bucket](bug-rate-limit-per-worker.md).

## A client's providers

The restriction is on endpoints, not models, because one model can be at an approved host and at another. Listing every
place where text leaves found two that the first plan had missed: a hosted embedder, and calibration. A misspelled provider
is refused when the config loads, since it would otherwise only show as refused requests.

## Cost

CPU µs per 1 KB request, from `benchmarks.gateway.features` on a heavily loaded machine: 1,401 with the token, 1,471 with 4,000
keys, 1,542 with two rate limits each, and 1,653 with a budget each. The server caches 1,024 request heads, and each key has
its own, so the gateway now caches 8,192. Before that the keys added 7%, against 5% after, which is within the noise.
A request with the token costs what it did before keys, reloads and endpoints' parameters: 1,487 (1,402 to 1,589) against 1,512
(1,364 to 1,591), in nine alternating runs.

## What a test on two gateways found

| Input | Result before | Now |
|---|---|---|
| `client` is `N/A`, `null` or an invisible character, on a key for a restricted client | It replaced the key's client and passed `requires_client`, so the text went to a provider that the client forbids | It counts as missing, by the judge's existing rule |
| The header `Acme+Ltd`, as form encoders write it | Another client, without restrictions | 400. Reading `+` as a space would misname `A+B` instead |
| Another key's short decision ID, which is one's own plus or minus 1 | The grade was stored, and the author's own then got 409 | 403. The first fix only looked for a dot in the ID, and `SHORT.AAAA` passed, because a node falls back to its audit log. So the gateway decrypts the ID |
| `--team "tax "`, or a table `[teams.Tax]` added after keys of `tax` had spent | The team's limits did not apply, or its budget started at 0 | Names are stripped, and budgets ignore letter case |
| Stop a lone gateway, revoke a key, and start it with a shared store | The key worked again, because only `keys.json` moved, which a running gateway writes | Each start also merges the keys of `firm.sqlite` |
