# Members forgot a coordinator's new URL after a restore

**Found by** an independent tester (a model).

**How it showed.** The coordinator had moved, and its store returned from a backup that predated the move. A client and
a node reached it before `admin recover`, and afterwards knew only the removed URL.

**Cause.** Only an operator returns a URL command, so the reply lacked it, and each member replaced its copy with that
reply.

**Fix.** A member keeps such commands in `changes.urls.json` until the store has them again. They cannot stay in
`changes.json`, whose digest must be a prefix of the store's log. A refusal during the restore alarm would not do: the
loss of only a URL raises no alarm.

**Cost.** If no operator's copy returns the command, members keep following it until a later `url add` and `url remove`.

**Test.** `test_members_keep_a_url_that_a_restored_store_has_lost`.
