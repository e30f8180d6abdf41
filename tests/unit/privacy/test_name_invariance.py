"""Two logs that differ only in a matter's words give the same centroids, so no decoder can tell them apart."""

from dataclasses import replace

import numpy as np
import pytest

import fedrouter
from fedrouter.simulation.legal import NAME_KIND_SHARES, LegalWorld

SECRET_FIELDS = ("surname", "short_company", "place", "case_number", "amount", "facts")
TRANSFORMER = "Xenova/all-MiniLM-L6-v2"


def summarize_matters(firm, matters, directory, embedder):
    firm.write_log(directory / "log", 0, matters)
    options = {"firm_id": "f", "models": firm.world.model_specs, "state_directory": directory / "state"}
    return fedrouter.summarize_log(directory / "log", embedder=embedder, **options)


def create_matter_pairs(firm):
    sizes, kinds = (1, 8, 40, 200), list(NAME_KIND_SHARES)
    probes = firm.create_probes(2 * sizes, kinds[::-1] + kinds[1:] + kinds[:1])
    return probes[:4], [
        replace(
            matter,
            **{name: getattr(other, name) for name in SECRET_FIELDS},
        )
        for matter, other in zip(probes[:4], probes[4:], strict=True)
    ]


@pytest.mark.parametrize(
    ("embedder", "changes"),
    [("default", {}), ("default", {"lowercase_share": 1}), ("default", {"pasted_share": 0.5}), (TRANSFORMER, {})],
    ids=["default", "lowercase", "pasted", "transformer"],
)
def test_centroids_do_not_depend_on_a_matters_words(tmp_path, embedder, changes):
    # This firm labels by number, so the filter has to find the names in the texts. Every matter row is labeled,
    # because a name stands in for a missing label, and its hash can then change which other words are removed.
    firm = LegalWorld(7, 2, 600, 600, unlabeled_share=0, **changes).get_firm(1)
    first, second = (
        summarize_matters(firm, matters, tmp_path / str(index), embedder)
        for index, matters in enumerate(create_matter_pairs(firm))
    )
    np.testing.assert_array_equal(first.centroids, second.centroids)
