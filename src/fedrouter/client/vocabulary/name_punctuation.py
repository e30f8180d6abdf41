"""Removes what the filter leaves of names and case numbers, such as the hyphen of "Smith-Jones".

A transformer gives each such remainder its own vector, so one question about many parties would fill a floor.
"""

import re

_MARK = r"""[-.,:'"&/@()\[\]\u2010-\u2015\u2018-\u201e]"""
_REPLACEMENTS = [
    # An initial.
    (re.compile(r"\b[A-Z][.'\u2019](?!\w)"), ""),
    # A number of several parts.
    (re.compile(rf"\b0(?:(?:{_MARK}| )+0\b)+"), "0"),
    # The brackets before such a number, and the dashes or brackets after it.
    (re.compile(r"[\[(](?=0\b)|(?<=\b0)[-/)\]]+(?!\w)"), ""),
    # Marks that touch no word. A period stays at the end of a sentence.
    (re.compile(rf"(?<!\w)(?<!{_MARK}){_MARK}+?(?=\.(?:\s*\n|\s+[A-Z]|\s*\Z))"), ""),
    (re.compile(rf"(?<!\w)(?<!{_MARK})(?!\.(?:\s*\n|\s+[A-Z]|\s*\Z)){_MARK}++(?!\w)"), ""),
    (re.compile(r"(?<! ) +(?=[.?!])|(?<= ) +"), ""),
]


def remove_name_punctuation(filtered_text: str) -> str:
    for pattern, replacement in _REPLACEMENTS:
        filtered_text = pattern.sub(replacement, filtered_text)
    return filtered_text.strip(" ")
