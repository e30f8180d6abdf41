"""Generated legal queries as text, with parties, matters and ground truth. See journal/legal-text-generator.md."""

from fedrouter.simulation.legal.matters import NAME_KIND_SHARES, Matter
from fedrouter.simulation.legal.outcomes import LegalQueries
from fedrouter.simulation.legal.scoring import attach_embeddings, score_legal_table
from fedrouter.simulation.legal.vocabulary import DIFFICULTIES, SUBJECTS, TASKS
from fedrouter.simulation.legal.world import LegalFirm, LegalWorld

__all__ = [
    "DIFFICULTIES",
    "NAME_KIND_SHARES",
    "SUBJECTS",
    "TASKS",
    "LegalFirm",
    "LegalQueries",
    "LegalWorld",
    "Matter",
    "attach_embeddings",
    "score_legal_table",
]
