"""Compares the scores of secrets with those of decoys."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.privacy.calibration import add_trained_decoder
from benchmarks.privacy.decoders import BLIND_DECODERS, DECODERS
from benchmarks.privacy.trials import MATTER_SIZES, NAME_KINDS, Word
from fedrouter.embedders.decoding import MIN_WORD_SCORE

# A one-sided 95% limit. If every decoder's is below a target, so is the best one's rate, with no further correction.
_UPPER_LIMIT_ERROR_COUNT = 1.645
WORD_CLASSES = {"Names": NAME_KINDS, "Places and facts": ("place", "fact"), "Case numbers and amounts": ("number",)}


class FirmScores(NamedTuple):
    words: list[Word]
    scores: dict[str, np.ndarray]


def compute_win_rate(firms: Sequence[FirmScores], decoder: str, is_selected: Callable[[Word], bool]) -> np.ndarray:
    """Return how often a selected secret outscores a decoy of its kind and role, and the standard error over firms."""
    firm_rates = []
    for words, scores in firms:
        classes = np.array([f"{word.kind} {word.role}" if not word.matter_size else "" for word in words])
        rates = [
            (1 + np.sign(score - scores[decoder][classes == f"{word.kind} {word.role}"]).mean()) / 2
            for word, score in zip(words, scores[decoder], strict=True)
            if word.matter_size and is_selected(word)
        ]
        firm_rates += [np.mean(rates)] if rates else []
    return np.array([np.mean(firm_rates), np.std(firm_rates) / np.sqrt(max(len(firm_rates) - 1, 1))])


def compute_recall(firms: Sequence[FirmScores], is_selected: Callable[[Word], bool]) -> float:
    """Return the share of the selected words that a blind decoder outputs, as the mean over kinds."""
    outcomes: dict[str, list[bool]] = {}
    for words, scores in firms:
        is_decoded = np.max([scores[name] for name in BLIND_DECODERS], axis=0) >= MIN_WORD_SCORE
        for word, outcome in zip(words, is_decoded, strict=True):
            if is_selected(word):
                outcomes.setdefault(word.kind, []).append(outcome)
    return float(np.mean([np.mean(values) for values in outcomes.values()]))


def select_words(kinds: Sequence[str], sizes: Sequence[int]) -> Callable[[Word], bool]:
    return lambda word: word.kind in kinds and word.matter_size in sizes


def format_report(firms: Sequence[FirmScores]) -> str:
    add_trained_decoder(firms, WORD_CLASSES.values())
    decoders = *DECODERS, "trained"
    lines = [f"| Words | Measure | {' | '.join(map(str, MATTER_SIZES))} | Control |", "|---" * 9 + "|"]
    for label, kinds in WORD_CLASSES.items():
        recalls = [compute_recall(firms, select_words(kinds, [size])) for size in (*MATTER_SIZES, 0)]
        lines.append(f"| {label} | Decoded blindly | {' | '.join(f'{recall:.1%}' for recall in recalls)} |")
        selectors = [select_words(kinds, [size]) for size in MATTER_SIZES]
        all_rates = np.array([[compute_win_rate(firms, name, entry) for entry in selectors] for name in decoders])
        for decoder, rates in zip(decoders, all_rates, strict=True):
            cells = " | ".join(f"{rate:.1%}" for rate in rates[:, 0])
            lines.append(f"| | Beats a decoy: {decoder} | {cells} | 50% ± {rates[:, 1].max():.1%} |")
        # A decoder that loses to the decoys wins once it is inverted.
        all_rates[..., 0] = np.maximum(all_rates[..., 0], 1 - all_rates[..., 0])
        maxima = zip(
            all_rates[..., 0].max(axis=0), (all_rates @ [1, _UPPER_LIMIT_ERROR_COUNT]).max(axis=0), strict=True
        )
        cells = " | ".join(f"{rate:.1%} ({limit:.1%})" for rate, limit in maxima)
        lines.append(f"| | Best decoder, also inverted (upper limit) | {cells} | |")
    lines += ["", "| Kind, in matters of 200 or more | Decoded blindly | Control | Beats a decoy, best decoder |"]
    lines.append("|---" * 4 + "|")
    for kind in sorted({word.kind for words, _ in firms for word in words}):
        is_selected = select_words([kind], MATTER_SIZES[-2:])
        rate, error = max((compute_win_rate(firms, name, is_selected) for name in decoders), key=lambda pair: pair[0])
        recall, control = compute_recall(firms, is_selected), compute_recall(firms, select_words([kind], [0]))
        lines.append(f"| {kind} | {recall:.1%} | {control:.1%} | {rate:.1%} ± {error:.1%} |")
    return "\n".join(lines)
