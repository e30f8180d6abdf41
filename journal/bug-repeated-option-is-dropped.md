# A repeated option kept only its last value

**How it showed.** `router block large --data-directory a --data-directory b` exited with 0, and the gateway on `a` kept answering from the blocked
model. `gateway report` and `audit replay` covered only `b`. `client erase` takes that option repeatedly, so users expect the same elsewhere.

**Cause.** The parser overwrites the value of an option that takes one. That held for every such option of every command.

**Fix.** The entry point walks the command tree once, and makes each command refuse a second value with the usage status 2. Making those three
commands take lists would have left the class open, and raises the question of what a block that fails on one of three directories means.
A repeated flag changes nothing, and stays allowed. The same walk escapes brackets in help texts, which Rich took for styles and dropped.

**Cost.** Arguments that are appended to a systemd unit's or to `cluster up`'s own no longer override them.

**Test.** `test_every_repeated_option_keeps_both_values_or_is_refused` walks all options of all commands, so it covers later ones too.
