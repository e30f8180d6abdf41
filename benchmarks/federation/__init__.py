"""The whole job at full size, with one machine or core for each firm, and where its time goes."""
