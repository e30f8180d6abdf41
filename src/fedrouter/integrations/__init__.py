"""Ways to route text: an OpenAI-compatible gateway and a LiteLLM plug-in."""
