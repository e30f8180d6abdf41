# Request fields sent a restricted text to another model

**Found by** an independent tester.

**How it showed.** With a LiteLLM proxy behind the gateway, `router_settings_override`, `deployment_id`, `extra_body.model` or an advisor tool's `model` sent a client's text to a model and provider that its key, its client or the request excluded. No record named that provider. The plug-in had the same gap, and forwarded a deployment's `extra_body.models`.

**Cause.** Only four field names were refused.

**Fix.** A restricted request may have only the fields of its API, and those that a model lists in `extra_fields`. See [the options](restricted-fields.md). The first version passed null fields and an empty `extra_body`. A second tester showed that LiteLLM lets them replace a deployment's region or provider list, so they are now dropped (`test_unset_fields_replace_no_setting_of_a_proxy`).

**Cost.** A restricted request with a field such as `min_p` gets 400 until the model lists it.

**Test.** `test_no_field_names_a_forbidden_recipient`, `test_keyword_that_could_change_the_recipient_is_refused` and `test_deployment_that_names_other_models_gets_no_restricted_request`.
