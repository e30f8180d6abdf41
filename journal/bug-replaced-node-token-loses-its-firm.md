# `node replace-token` wrote a credential without its firm

**Found by** an independent tester (a model).

**How it showed.** Another firm's store accepted a node with the new credential, and had refused the first one.

**Cause.** Only `node add --firm` knew the firm, and only for a new file.

**Fix.** The admin client asks the coordinator (`nodes/get-firm`) before it activates a node's token, and `node add
--firm` updates a reused file. Asking before the file was written failed: a command during an outage then left no file
to repeat it with.

**Cost.** Two more requests for each node credential. The admin command of this release needs a coordinator of this
release for them.

**Test.** `test_each_credential_of_a_node_names_its_firm`.
