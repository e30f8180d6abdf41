"""One library call per decision ID, against the node's batched AES-OCB3. See journal/self-contained-decision-ids.md."""

import timeit

import numpy as np
import pybase64
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, AESOCB3, ChaCha20Poly1305

from fedrouter.formats.key_tree import derive_key_tree
from fedrouter.policy.table.routing_table import RoutingTable, create_parameters
from fedrouter.router.audit.records import DecisionRows
from fedrouter.router.context import pack_context
from fedrouter.router.feedback.decision_ids import TokenEncoder
from tests.support.samples import create_table_data

ROW_COUNT = 64


def print_time(name, function):
    seconds = min(timeit.repeat(function, number=200, repeat=15)) / 200
    print(f"{name:20} {1e6 * seconds / ROW_COUNT:.2f} us per ID")


def main():
    table, parameters = RoutingTable(create_table_data()), create_parameters(10, 0, np.inf, 1, 1, 7, False)
    queries, decisions = table.decide(np.random.default_rng(0).normal(size=(ROW_COUNT, 256)), parameters)
    contexts = np.frombuffer(pack_context(None, None, True, 0), np.uint8)[None]
    encoder, rows = (
        TokenEncoder(derive_key_tree(bytes(32)), "0" * 20, table),
        DecisionRows(0, 0, parameters, contexts, decisions, queries),
    )
    print_time("batched AES-OCB3", lambda: encoder.encode_tokens(rows, 0, ROW_COUNT))
    records = [bytes(int(encoder.token_ends[0]) * 3 // 4 - 16)] * ROW_COUNT
    for cipher_class in (AESGCM, AESOCB3, ChaCha20Poly1305):

        def encrypt_records(encrypt=cipher_class(bytes(32)).encrypt):  # noqa: B008
            tokens = [encrypt(row.to_bytes(12, "little"), record, None) for row, record in enumerate(records)]
            return pybase64.urlsafe_b64encode(b"".join(tokens))

        print_time(cipher_class.__name__, encrypt_records)


if __name__ == "__main__":
    main()
