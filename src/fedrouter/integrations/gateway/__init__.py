"""An OpenAI-compatible gateway that chooses the model for `model="auto"`."""
