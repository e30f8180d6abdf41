# Keeping a conversation on its model

**Problem.** Each turn was routed by itself. In a trial of 100 conversations of five turns, all switched models, 248 times in
total. A switch loses the provider's prompt cache, and inside a tool exchange the next model may refuse the other's history.

## When to stay

`python -m benchmarks.gateway.conversations` simulates 1,500 conversations of five questions on one topic, at `cost_weight=24`.
Cells show the mean utility of a turn and the switches per 100 conversations, by the size of the first prompt. The rule was chosen on
seed 0; these figures are from seed 100.

| Rule | 100 tokens | 3,000 tokens | 20,000 tokens |
|---|---|---|---|
| Never stay | 0.6566; 159 | 0.6228; 132 | 0.5388; 86 |
| Always stay | 0.6287; 0 | 0.6193; 0 | 0.5480; 0 |
| **Credit the current model with its cache saving** (chosen) | 0.6581; 122 | 0.6287; 54 | 0.5493; 4 |
| Also credit it with its confidence margin | 0.6582; 119 | 0.6288; 51 | 0.5494; 3 |

Always staying is worse than no rule unless the prompt is long. We first built the last rule, expecting that it would avoid
switches caused by noise. With earlier margins it lost up to 0.0005 on both seeds, and now it gains 0.0001, so the simpler one stayed. A tool exchange is held
unconditionally.

## Recognizing a conversation

- **`prompt_cache_key` or `user`** needs a changed client, and many conversations share one such key.
- **A marker in the answer or in tool call IDs** changes what the caller receives.
- **Routing the earlier turns again** needs no state, but is wrong after a fallback, an exploration or a new table.
- **A hash of the previous request's texts** (chosen). The next request repeats exactly those before the last answer. If the client
  has trimmed the history or changed the system prompt, the hash differs, but then the cache is lost too.

Two conversations that start with the same words share that hash, and may have been answered by different models. That is
harmless for the cache, but not in a tool exchange, so the IDs of tool calls and stored responses are keys too, and take precedence.

The hashes live in a fixed-size table in shared memory, without locks. Each entry has a check word, so a torn write reads as
a missing entry. A database would put a lock and a disk on the event loop, and hashes of prompts into backups.

## Across gateways: a lookup or a token

Behind a load balancer, 29 tool results went to another model, because each machine had its own table. `python -m benchmarks.alternatives.conversation_tokens` runs both remedies
over two gateways in turn, with 200 conversations at once. The time is the median of three runs on a busy machine, less that of the same requests without either.

| Design | Chats that keep their model | Agent loops | CPU µs per turn: chat, agent |
|---|---|---|---|
| A tag in each tool call's ID | 0% | 100% | 20, 116 |
| **A lookup in the firm store** (chosen) | 100% | 100% | 214, 496 |
| The lookup while the store is down | 0% | 0% | 52, 231 |

The tag is cheaper and needs no store. But a chat sends no ID back, so it loses its prompt cache on every turn, and the gateway must rewrite each body in both directions, in three APIs and their streams.
The lookup's time includes the commit, which a turn shares with its usage record. Its weakness is an outage, in which only the machine of the previous turn knows a conversation.

With a shared store, every later turn asks it, also after a hit in memory: the same prompt may have been answered again elsewhere. Comparing the two ages was wrong at first, because the local one was taken before the query.
One machine keeps the table in memory, so that no prompt's hash reaches its disk and no reply waits for SQLite. The file of IDs is gone.

## A slow or failed store

At 300 requests a second, the loss of one gateway doubled the other's load, and 4 turns there left their model although the store was up. A lookup that had failed, or was skipped
after a commit had taken 2 s, counted as an unknown conversation. In the 12 s of a failover in the same run, over 100 more did, which the checker excused.

| Option | Verdict |
|---|---|
| Route the turn anew at once | Costs no time, but another provider may refuse a tool result. That is a failed call that was not open on the lost machine |
| Each turn waits for its own 30 s | In an outage of an hour, every turn of every agent loop would take 30 s |
| **Wait only during the first 30 s of an outage** (chosen), and 5 s if only the prompt cache is at stake | A failover costs time, and a long outage costs what it did before |

The next run had no such change of a tool exchange in the failover, but one in 30,000 calls with the store up: a commit took over 2 s, so the worker counted the store as down, and ended its next replies without one.
A reply now waits for both attempts of a commit, which take 6 s at the start of a partition.

After the store returns, a turn from the outage is still on the other gateway. Asking which writers are behind was tried first, but a lost machine stays behind for an hour. A miss is now repeated for 10 s.
Only the most specific key ends the wait: the first version took the hash of the prompt, which another conversation on this machine shared, and its test got the wrong model.

## A tag where the store cannot know

A gateway that was cut off from the store for 2 s answered at once, and the other gateway, whose store was healthy, took the miss for an unknown exchange.

| Option | Verdict |
|---|---|
| Hold a reply with a tool call until the store has it | Every agent stops for the outage, and after 30 s the turn moves anyway |
| Repeat every miss for some seconds | It delays each exchange that began outside the gateway, and covers no longer partition |
| Tag an ID if the commit has failed, or if it is a counter | Built first, because an ordinary exchange stays byte for byte. It [misses every loss after the commit](bug-tool-result-moves-after-a-lost-disk.md), and a stream must wait for the commit before it forwards an ID |
| **Tag every ID** (chosen) | It needs no store. Every tool call and every later request is rewritten, and a caller must remove the tag to compare an ID with a provider's log |

The tag is not signed: it only chooses among the models that its caller may name.

## Whose turn it is

The hash of a prompt starts from the caller's key ID, and a turn under a provider's ID records its owner. Salting those IDs too would have needed no column, but then nothing tells another key's
`conversation` from a new one, and the token could not find a key's model. An unknown response is refused for a key, because LiteLLM wraps a provider's ID in one of its own, and a caller can wrap it again.
Turns of earlier releases have no owner, and stay open to every key until they expire.

## The rules in 0.4.0

The gateway recognizes a conversation by the text of its earlier prompts and by the IDs of tool calls and responses. The client may
rewrite earlier answers, whitespace and metadata, or add a prefill. The gateway remembers the model that really answered, also after a fallback.

- A later turn stays on that model for `cache_seconds`, unless another is better by more than the prompt cache saves. A short conversation saves little, so its model follows the questions.
- A request that returns a tool's result, or has `previous_response_id`, `conversation` or an `item_reference`, stays on its model whatever that
  costs. It moves only if that model fails or refuses it, or if a restriction or its context size excludes it.
- A request's size includes the stored turns that the gateway has seen. With `truncation="auto"` or `context_management`, they exclude no model, and count toward the cost as far as they fit their own.

One machine's workers share the latest million hashes, in 24 MiB under `/dev/shm`. The firm store keeps those of IDs for 31 days, so a tool exchange keeps its model after a reboot, unless its ID is a mere counter such as `call_0`.
A shared store also keeps those of prompts for a day, so any gateway continues any conversation. In an outage, a tool result that the machine does not know waits for up to the first 30 s, and any other turn for 5 s. Then it is routed anew.
