"""The rules that the gateway and the LiteLLM plug-in share. They take the time as an argument and do no I/O."""
