# LiteLLM's cache returned another model's reply

**Found by.** A review of the docs (by a model).

**Symptom.** With the response cache on, a request that allowed only one model could get the cached reply of another.

**Cause.** LiteLLM's cache key holds the group, and not the deployment.

**Fix.** The plug-in appends the chosen model to the call's cache namespace.

**Cost.** Entries from before the upgrade are not found again, and each model has its own.

**Test.** `test_cached_reply_comes_from_the_model_of_its_decision`.
