# The plug-in forwarded an object inside a message or a batch file

**Found by** an independent tester.

**How it showed.** With the object `fedrouter` inside a message, or in a request of a batch file, the text went to a model outside its `allowed_models`, and the provider got the client's name.

**Cause.** The plug-in searched no array, although the gateway and the pass-through paths do. A file is bytes to its hooks, and the proxy sends that of a group to the first deployment.

**Fix.** Every call's messages and tools are checked as in the gateway, and each request of a batch file as on a pass-through path. The proxy refuses a batch file for a routed group.
Looking for the group's name in the file failed, because the proxy has replaced it before the hook.
A second pass of the tester found the same in multipart forms, where a client writes `fedrouter[client]`, and in a batch file on a pass-through path. The plug-in now checks each form where the proxy parses it (`test_form_refuses_restrictions_and_labels`),
and also takes a group with exactly the mapped models for a routed one. That check first read only the start of a field's name, and so missed `metadata[fedrouter][client]`. It now reads each key in the name.

**Cost.** One pass over each call's messages, two if it is routed, and one over a batch file, in a thread.

**Test.** `test_object_inside_a_message_is_refused` and `test_batch_file_refuses_routed_groups_restrictions_and_labels`.
