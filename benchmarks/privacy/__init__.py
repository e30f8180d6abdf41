"""What the operator can read from uploads of generated legal text, and what hiding it costs."""
