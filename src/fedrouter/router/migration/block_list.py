"""The block list of release 0.2."""

import msgspec

from fedrouter.formats.messages import Block, Blocks


class BlockFileVersion1(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag_field="format_version", tag=1):
    models: frozenset[str]
    change_time_ms: int = 0

    def convert_blocks(self) -> Blocks:
        return dict.fromkeys(self.models, Block(self.change_time_ms, is_blocked=True))
