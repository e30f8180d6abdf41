"""Tokenizer libraries in place of the WordPiece kernel; see journal/static-embedder.md.

pip install tokie==0.3.0 kitoken==0.11.1
python -m benchmarks.alternatives.embedder_tokenizers routerbench_text.parquet
"""

import sys
import time

import kitoken
import pyarrow.parquet
import tokenizers
import tokie

from fedrouter.embedders import fetch_embedder_files
from fedrouter.embedders.loading import DEFAULT_EMBEDDER


def main() -> None:
    path = str(fetch_embedder_files(DEFAULT_EMBEDDER)[DEFAULT_EMBEDDER.files[0].digest])
    reference = tokenizers.Tokenizer.from_file(path)
    functions = {
        "tokenizers": lambda text: reference.encode(text, add_special_tokens=False).ids,
        "tokie": tokie.Tokenizer.from_json(path).encode,
        "kitoken": kitoken.Kitoken.from_tokenizers_file(path).encode,
    }
    questions = pyarrow.parquet.read_table(sys.argv[1])["query"].to_pylist()[::10]
    for label, texts in ("plain", questions), ("accented", [text.replace("ie", "ié") for text in questions]):
        expected = list(map(functions["tokenizers"], texts))
        for name, tokenize_text in functions.items():
            start_time = time.process_time()
            actual = list(map(tokenize_text, texts))
            microseconds = 1e6 * (time.process_time() - start_time) / len(texts)
            mismatch_count = sum(list(ids) != expected_ids for ids, expected_ids in zip(actual, expected, strict=True))
            print(f"{label} questions, {name}: {microseconds:.1f} microseconds, {mismatch_count} differ")


if __name__ == "__main__":
    main()
