"""Writes the default allowlist. journal/name-filter.md explains each rule.

apt-get download scowl=2020.12.07-2 && dpkg --extract scowl_2020.12.07-2_all.deb /tmp/scowl
python scripts/allowlist/create_allowlist.py /tmp/scowl

The list's digest is part of the embedding space, so any change to the output creates a new space.
"""

import argparse
import json
import shutil
from collections.abc import Mapping
from pathlib import Path

from huggingface_hub import hf_hub_download

from fedrouter.embedders.lexicon import REQUEST_WORDS

OUTPUT_DIRECTORY = Path(__file__).parents[2] / "src/fedrouter/embedders/allowlist"
SPELLINGS = ("english", "american", "british", "british_z", "variant_1")
# SCOWL's levels run from 10, the most common words, to 95.
COMMON_LEVEL, MAX_WORD_LEVEL, MAX_NAME_LEVEL = 20, 50, 70
# This vocabulary is case-sensitive, and its IDs are ranks by frequency in news, books and web pages.
RANK_MODEL, RANK_REVISION = "FacebookAI/roberta-base", "e2da8e2f811d1448a5b465c236feacd80ffbac7b"
# A word is taken for a name if its lower case has more than this multiple of its capitalized form's rank.
MAX_RANK_RATIO, MAX_COMMON_RANK_RATIO = 1, 4
# Amounts that are written in words.
NUMBER_WORDS = """
    eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen twenty thirty forty fifty sixty seventy
    eighty ninety hundred thousand million billion trillion
"""


def read_scowl_words(directory: Path, categories: tuple[str, ...], max_level: int) -> set[str]:
    return {
        word
        for spelling in SPELLINGS
        for category in categories
        for path in directory.glob(f"{spelling}-{category}.*")
        if int(path.suffix[1:]) <= max_level
        for word in path.read_text("utf-8").split()
        if word.isalpha()
    }


def is_mostly_name(word: str, is_common: bool, is_listed_name: bool, ranks: Mapping[str, int]) -> bool:
    # The prefix stands for a space, so the capitalized token seldom starts a paragraph.
    lower_rank, capitalized_rank = ranks.get(f"Ġ{word}"), ranks.get(f"Ġ{word.capitalize()}")
    if is_common:
        max_rank = MAX_COMMON_RANK_RATIO * (capitalized_rank or len(ranks))
        return is_listed_name and (lower_rank or len(ranks)) > max_rank
    if lower_rank is None:
        return is_listed_name or capitalized_rank is not None
    return is_listed_name and lower_rank > MAX_RANK_RATIO * (capitalized_rank or len(ranks))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("package_directory", type=Path)
    package_directory = parser.parse_args().package_directory
    directory = package_directory / "usr/share/dict/scowl"
    ranks = json.loads(Path(hf_hub_download(RANK_MODEL, "vocab.json", revision=RANK_REVISION)).read_bytes())
    names = {name.lower() for name in read_scowl_words(directory, ("upper", "proper-names"), MAX_NAME_LEVEL)}
    common_words = read_scowl_words(directory, ("words",), COMMON_LEVEL)
    words = {
        word
        for word in read_scowl_words(directory, ("words",), MAX_WORD_LEVEL) - set(NUMBER_WORDS.split())
        if word.islower() and not is_mostly_name(word, word in common_words, word in names, ranks)
    }
    lines = Path(__file__).with_name("additional_words.txt").read_text("utf-8").splitlines()
    words |= {word for line in lines for word in line.partition("#")[0].split()}
    words |= set(map(str.capitalize, REQUEST_WORDS))
    words -= {word.lower() for word in words if not word.islower()}
    entries = sorted(words, key=lambda word: (word.lower(), word))
    (OUTPUT_DIRECTORY / "english.txt").write_text("".join(f"{entry}\n" for entry in entries), "utf-8")
    shutil.copyfile(package_directory / "usr/share/doc/scowl/copyright", OUTPUT_DIRECTORY / "SCOWL-COPYRIGHT")


if __name__ == "__main__":
    main()
