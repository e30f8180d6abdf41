"""The firm store: what a firm's processes must agree on, or keep beyond one machine. See docs/firm-store.md.

`core` opens it and runs transactions. Every other module is one topic, with its own tables and procedures.
"""
