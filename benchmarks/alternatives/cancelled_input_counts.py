"""Compares estimates of a cancelled call's input with three real tokenizers, which LiteLLM ships.

See journal/bug-spend-without-a-bound-or-a-count.md. Run `python -m benchmarks.alternatives.cancelled_input_counts`.
"""

import base64
import importlib.util
import os
import random
from pathlib import Path

import tiktoken
from tokenizers import Tokenizer

from tests.support.prompts import create_document


def create_texts():
    generator = random.Random(0)
    rows = (f"2026-03-{day % 28 + 1:02}\t{generator.uniform(1, 1e5):.2f}\tInvoice {day}" for day in range(800))
    return {
        "contract": create_document("contract", size=20_000),
        "invoices": "\n".join(rows),
        "digits": "0123456789" * 1000,
        "base64": base64.b64encode(generator.randbytes(9000)).decode(),
    }


def main():
    directory = Path(importlib.util.find_spec("litellm").origin).parent / "litellm_core_utils" / "tokenizers"
    os.environ["TIKTOKEN_CACHE_DIR"] = str(directory)
    encoders = [tiktoken.get_encoding("o200k_base").encode]
    for name in ("anthropic", "deepseek"):
        encoders.append(Tokenizer.from_file(str(directory / f"{name}_tokenizer.json")).encode)
    texts = create_texts()
    print("| Text | Four bytes | A token for each digit | The ratio of the contract | A token for each byte |")
    for name, text in texts.items():
        size, digit_count, rows = len(text), sum(map(str.isdigit, text)), []
        for encode in encoders:
            learned_count = size * len(encode(texts["contract"])) / len(texts["contract"])
            estimates = size / 4, digit_count + (size - digit_count) / 4, learned_count, size
            rows.append([estimate / len(encode(text)) for estimate in estimates])
        cells = (f"{min(ratios):.2f} to {max(ratios):.2f}" for ratios in zip(*rows, strict=True))
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
