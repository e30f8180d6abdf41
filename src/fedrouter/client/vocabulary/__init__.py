"""A firm's own word list, which removes the names and the matter-specific words that the allowlist lets pass."""
