"""The page for a firm's management: spend, saving, quality, and who received each client's text."""
