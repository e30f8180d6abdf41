"""What the processes of one node share: tables, version floors, blocks and counters."""
