"""Gets a node's kernels ready. Numba compiles them once per machine, in about 30 s, and then caches them on disk.

Until they are compiled, a node decides with their Python sources and the NumPy reference, which give the same results.
"""

import threading
from collections.abc import Sequence

from fedrouter.embedders.static import KERNEL_LOADERS
from fedrouter.numerics.compilation import KernelLoader, compile_in_background
from fedrouter.policy.table.kernels import load_model_choice
from fedrouter.policy.table.projections import load_atom_pursuit
from fedrouter.policy.table.quantization import load_quantization
from fedrouter.policy.table.region_products import has_fast_product, load_region_selection
from fedrouter.policy.table.region_search import load_region_search
from fedrouter.router.audit.records import load_checksum_update, load_record_check, load_record_packing
from fedrouter.router.feedback.decision_ids import load_id_writing, load_mask_application, load_token_packing
from fedrouter.router.serving.body_parsing import load_body_parsing
from fedrouter.router.serving.decision_encoding import load_reply_writing
from fedrouter.router.state.counters import load_decision_counting
from fedrouter.router.text_records import load_record_writing

ROUTER_KERNELS = (
    load_token_packing, load_record_packing, load_quantization, load_region_search, load_model_choice,
    load_mask_application, load_decision_counting, *KERNEL_LOADERS, load_id_writing, load_region_selection,
    load_record_check, load_record_writing, load_checksum_update, load_atom_pursuit,
)  # fmt: skip
SERVER_KERNELS = (load_body_parsing, load_reply_writing, *ROUTER_KERNELS)

_MAX_COMPILATION_DELAY_SECONDS = 3.0


def warm_up_kernels(loaders: Sequence[KernelLoader] = ROUTER_KERNELS) -> bool:
    """Load the cached kernels, and return whether that is all of them. Call this before forking workers."""
    if not all(loader.load_cached() for loader in loaders):
        return False
    has_fast_product()  # Imports ONNX Runtime, which would stall the first batch.
    return True


def compile_missing_kernels(table_event: threading.Event, loaders: Sequence[KernelLoader] = ROUTER_KERNELS) -> None:
    """Compile in a thread. It first waits for `table_event`, because it would slow the loading of the first table."""
    if not warm_up_kernels(loaders):
        compile_in_background(lambda: table_event.wait(_MAX_COMPILATION_DELAY_SECONDS), *loaders, has_fast_product)
