"""The text of `fedrouter client preview`: one page of words for a lawyer, and then every field of the upload."""

import textwrap
from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec

from fedrouter.cli.output import format_value

if TYPE_CHECKING:
    from fedrouter.client.upload.preview import Preview
    from fedrouter.client.upload.word_review import WordReview

_LINE_WIDTH, _MAX_DECODED_WORD_COUNT, _MAX_EXAMPLE_COUNT = 100, 250, 10
_REMOVAL_DESCRIPTIONS = {
    "unlisted": "Names, and other words that are not on the public list",
    "party": "Words in your clients' and parties' names",
    "capitalized": "Ordinary words that your queries mostly write as names",
    "concentrated": "Words that mostly occur in a few clients or matters",
    "rare": "Words that you seldom use",
}


def format_preview(preview: "Preview") -> str:
    sizes = [centroid.size for centroid in preview.centroids]
    outcome = "Nothing has been sent."
    if provider := preview.words and preview.words.embedder_provider:
        outcome = f"The operator has received nothing. The log's filtered texts went to the embedder at {provider}."
    introduction = (
        f"This upload holds no text. It describes {sum(sizes):,} queries by {len(sizes)} averages (centroids) of at "
        f"least {min(sizes)} queries each, with totals of their grades and costs. {outcome}"
    )
    paragraphs = [_wrap_text(introduction), *_describe_words(preview.words)]
    return "\n\n".join([*paragraphs, "=" * _LINE_WIDTH, _format_fields(preview)])


def _describe_words(review: "WordReview | None") -> list[str]:
    if review is None:
        text = (
            "WARNING: your log holds ready vectors, so no name was removed and no word can be shown. The operator may "
            "be able to read names from the averages, unless you removed them before you made the vectors."
        )
        return [_wrap_text(text)]
    paragraphs = [_wrap_text(f"WARNING: {warning}") for warning in _list_warnings(review)]
    paragraphs.append(f"WORDS THAT THE OPERATOR CAN READ\n{_describe_decoded_words(review.decoded_words)}")
    if review.has_filter:
        lines = ["WORDS THAT WERE REMOVED BEFORE AVERAGING (this list stays in your firm)"]
        for reason, description in _REMOVAL_DESCRIPTIONS.items():
            if count := review.removed_word_counts.get(reason):
                examples = review.removed_words[reason][:_MAX_EXAMPLE_COUNT] + ["..."] * (count > _MAX_EXAMPLE_COUNT)
                lines += [f"{description} ({count:,}):", _wrap_words(examples)]
        paragraphs.append("\n".join([*lines, "Every number, such as an amount, a date or a case number."]))
    return paragraphs


def _list_warnings(review: "WordReview") -> list[str]:
    warnings = []
    if not review.has_filter:
        warnings.append("this embedder has no name filter, so every word of a query is in its average.")
    elif 2 * review.unlabeled_row_count > review.text_row_count:
        warnings.append(
            f"{review.unlabeled_row_count:,} of {review.text_row_count:,} rows name no client or matter. Words that "
            "describe a large matter, such as an allegation, are reliably removed only if its rows have such a label."
        )
    if review.is_transformer and review.decoded_words is not None:
        warnings.append(
            "this embedder is a transformer, so this page has only words of your log's texts, and a trained decoder "
            "may read more."
        )
    if review.vector_row_count:
        warnings.append(f"{review.vector_row_count:,} rows hold ready vectors, from which no name can be removed.")
    if review.feedback_row_count > review.text_row_count:
        warnings.append(
            f"{review.feedback_row_count:,} rows are feedback on ready vectors, from which your word list can remove "
            "nothing."
        )
    if review.decoded_removed_words:
        warnings.append(
            "these words are removed now, but seem to remain from earlier uploads, feedback or ready vectors: "
            + ", ".join(review.decoded_removed_words[:_MAX_DECODED_WORD_COUNT])
        )
    return warnings


def _describe_decoded_words(words: Sequence[str] | None) -> str:
    if words is None:
        return _wrap_text(
            "They cannot be shown, because the log config names its own embedder. Assume that the operator can read "
            "any frequent word that was not removed."
        )
    advice = (
        "Anyone who has the public model can recover some words from an average. If one of these points to a client "
        "or a matter, add it to the file party_list, or exclude that matter, in the log config. A few may be errors, "
        "and a word that is not shown can sometimes still be guessed."
    )
    lines = [_wrap_text(advice), _wrap_words(sorted(words[:_MAX_DECODED_WORD_COUNT]) or ["(none)"])]
    if (omitted_count := len(words) - _MAX_DECODED_WORD_COUNT) > 0:
        lines.append(f"And {omitted_count:,} words that your queries use more often than these; --json lists all.")
    return "\n".join(lines)


def _wrap_text(text: str, indentation: str = "") -> str:
    return textwrap.fill(text, _LINE_WIDTH, initial_indent=indentation, subsequent_indent=indentation)


def _wrap_words(words: Sequence[str]) -> str:
    # A word may hold a character that controls the terminal.
    return _wrap_text(", ".join(word if word.isprintable() else ascii(word) for word in words), "    ")


def _format_fields(preview: "Preview") -> str:
    fields = msgspec.to_builtins(preview)
    del fields["words"]
    centroids, statistics = fields.pop("centroids"), fields.pop("statistics")
    local_fields = {name: fields.pop(name) for name in ("byte_count", "upload_digest", "content_digest")}
    rows, period_sums = [], fields.pop("period_sums")
    period_text = f"And these sums by period:\n{format_value(period_sums)}\n\n" if period_sums else ""
    for index, entry in enumerate(centroids):
        start = " ".join(f"{value:+.3f}" for value in entry["centroid"][:3])
        leading = {"centroid": index, "queries": entry["size"], "mean_embedding": f"{start} ..."}
        for sums in entry["sums"] or [dict.fromkeys(("model", "count", "quality_sum", "cost_sum"))]:
            rows.append({**leading, **sums})
            leading = dict.fromkeys(leading, "")
    return (
        f"These {len(centroids)} centroids would leave the firm (--json prints every coordinate):\n"
        f"{format_value(rows)}\n\n{period_text}With these identifiers, and nothing else:\n{format_value(fields)}\n\n"
        f"Not transmitted:\n{format_value({**local_fields, **(statistics or {})})}"
    )
