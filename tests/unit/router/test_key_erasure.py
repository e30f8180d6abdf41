"""An erasure removes the secrets of its decision IDs, and of no others. See journal/erasable-decision-ids.md."""

import hashlib
import shutil

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.errors import NotFoundError
from fedrouter.formats.erasure_log import ErasureEntry, create_erasure_entry
from fedrouter.formats.identifiers import Identifier, get_short_decision_id, hash_identifier
from fedrouter.formats.key_tree import ERASED_SEED, SEED_SIZE, KeyTree, encode_key_tree, generate_key_tree
from fedrouter.router.audit.reader import parse_decision_id
from fedrouter.router.erasure.log import append_erasures
from fedrouter.router.feedback import decision_ids
from fedrouter.router.feedback.decryption import TokenDecryptor
from fedrouter.router.feedback.key_directory import KeyDirectory
from tests.support.cluster import run_command, wait_until
from tests.support.routing import create_embeddings, list_readable_ids, read_feedback_rows

STREAM_ID, KEY = "0123456789abcdef0123", KeyTree(bytes(32), {"": hashlib.shake_128().digest(256)}, is_erasable=True)
NUMBERS = st.sets(st.integers(1, 600) | st.integers(1, 10**17), max_size=20)
LABELS = [("Acme", "1"), ("Acme", None), ("Beta; ACME", "2"), ("Beta", "1"), ("Beta; Gamma", "2"), (None, None)]


@pytest.fixture(autouse=True)
def _publish_table(publisher):
    publisher.publish_table(5)


def route_labels(router):
    pairs = zip(create_embeddings(len(LABELS)), LABELS, strict=True)
    return [router.route(embedding, client=client, matter=matter).decision_id for embedding, (client, matter) in pairs]


@settings(derandomize=True, deadline=None, max_examples=50)
@given(NUMBERS, NUMBERS)
def test_tree_loses_exactly_the_erased_seeds_and_their_ancestors_in_any_order(erased_numbers, other_numbers):
    def find_seeds(key, number):
        return key.find_label_seed(number), key.find_decision_seed(STREAM_ID, number)

    entries = [
        ErasureEntry(identifiers=frozenset([Identifier("matter", n)]), decision_ids=frozenset([f"{STREAM_ID}-{n}"]))
        for n in erased_numbers
    ]
    key = KEY.apply_erasures(entries)
    assert key == KEY.apply_erasures(entries[:3]).apply_erasures(entries[::-1])
    for number in other_numbers - erased_numbers:
        assert find_seeds(key, number) == find_seeds(KEY, number) and ERASED_SEED not in find_seeds(key, number)
    expected_seeds = b"".join(key.find_decision_seed(STREAM_ID, sequence) for sequence in range(256, 1024))
    assert key.join_decision_seeds(STREAM_ID, range(256, 1024)) == expected_seeds
    content = encode_key_tree(key)
    for number in erased_numbers:
        assert find_seeds(key, number) == (ERASED_SEED, ERASED_SEED)
        for path in (f"0{number:016x}", f"1{STREAM_ID}{number:015x}"):
            assert not any(KEY._find_seed(path[:size]) in content for size in range(1, len(path) + 1))


@pytest.mark.parametrize(
    ("option", "erased_indices"), [("--client=acme", {0, 1, 2}), ("--matter=1", {0, 3}), ("--client=Gamma", {4})]
)
def test_erasure_by_label_needs_no_audit_record_and_keeps_the_other_grades(
    open_router, tmp_path, option, erased_indices
):
    with open_router() as router:
        ids = route_labels(router)
    shutil.rmtree(tmp_path / "data" / "audit")
    run_command("client", "erase", "--data-directory", tmp_path / "data", option, expected_status=1)
    kept_ids = [value for index, value in enumerate(ids) if index not in erased_indices]
    assert list_readable_ids(KeyDirectory(tmp_path / "data").load_keys(), ids) == kept_ids
    router = open_router()
    for decision_id in (*kept_ids, router.route(create_embeddings(1)[0], client="Delta").decision_id):
        router.record_feedback(decision_id, 1, 0.01)
    assert len(read_feedback_rows(tmp_path / "data")) == len(kept_ids) + 1
    for decision_id in set(ids) - set(kept_ids):
        with pytest.raises(NotFoundError, match="erased"):
            router.record_feedback(decision_id, 1, 0.01)


def test_erasure_of_many_scattered_decisions_keeps_the_log_and_the_key_small(open_router, tmp_path):
    with open_router() as router:
        batches = [router.route_batch(create_embeddings(20), client=client) for client in ["Acme", "Beta"] * 100]
    run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
    (key,) = KeyDirectory(tmp_path / "data").load_keys()
    ids = [batch.get_decision_id(7) for batch in batches]
    assert list_readable_ids([key], ids) == ids[1::2]
    assert len(encode_key_tree(key)) < 20_000 and (tmp_path / "data" / "erasures.json").stat().st_size < 2000


def test_erasure_reaches_a_named_decision_and_one_that_only_its_grade_labels(open_router, tmp_path):
    router = open_router()
    ids = list(router.route_batch(create_embeddings(2100)).decision_ids)
    router.record_feedback(ids[1500], 1, 0.01, client="Acme")
    options = "--client=Acme", "--query-id", get_short_decision_id(ids[7])
    run_command("client", "erase", "--data-directory", tmp_path / "data", *options)
    assert set(ids) - set(list_readable_ids(KeyDirectory(tmp_path / "data").load_keys(), ids)) == {ids[7], ids[1500]}


@pytest.mark.parametrize("label_size", range(1, 100, 16))
def test_cipher_key_and_the_remaining_seeds_give_no_block_of_an_erased_record(open_router, tmp_path, label_size):
    """Decrypt each block by hand, as someone would who ignores the tag."""
    client = "x" * label_size
    stream_id, sequence, token = parse_decision_id(
        open_router().route(create_embeddings(1)[0], client=client).decision_id
    )
    (key,) = KeyDirectory(tmp_path / "data").load_keys()
    cipher, nonce = decision_ids._StreamCipher(key.cipher_key, stream_id), sequence.to_bytes(12, "little")
    ciphertext = decision_ids.pybase64.b64decode(token, altchars=b"-_")[SEED_SIZE:]
    seeds = key.find_decision_seed(stream_id, sequence), key.find_label_seed(hash_identifier("client", client))
    decision_secret, label_secret = (int.from_bytes(seed, "little") for seed in seeds)
    record = cipher.decrypt_record(nonce, ciphertext, decision_secret ^ label_secret)
    for secret in (0, decision_secret, label_secret):
        # The right guess of the record, encrypted with what remains, shares at most its first block with the token.
        mask = secret.to_bytes(SEED_SIZE, "little") * (len(ciphertext) // SEED_SIZE)
        guess = cipher._ocb.encrypt(nonce, bytes(map(int.__xor__, record, mask)), None)
        guess = bytes(map(int.__xor__, guess, mask))
        starts = range(SEED_SIZE, len(guess), SEED_SIZE)
        assert not any(guess[start : start + 8] == ciphertext[start : start + 8] for start in starts)


def test_later_id_of_an_erased_label_is_unreadable_too(open_router, tmp_path):
    with open_router() as router:
        route_labels(router)
    run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
    ids = route_labels(open_router())
    assert list_readable_ids(KeyDirectory(tmp_path / "data").load_keys(), ids) == ids[3:]


def test_node_removes_the_secrets_of_a_delivered_erasure_and_of_a_key_that_it_stores_later(open_router, tmp_path):
    ids, directory = route_labels(open_router()), KeyDirectory(tmp_path / "data")
    (key,) = directory.load_keys()
    append_erasures(tmp_path / "data", [create_erasure_entry({"client": ["Acme"]})])
    wait_until(lambda: list_readable_ids(directory.load_keys(), ids) == ids[3:])
    for is_deleted in (False, True):
        if is_deleted:
            shutil.rmtree(tmp_path / "data" / "decision-keys")
        directory.save_key(key)
        assert list_readable_ids(directory.load_keys(), ids) == ids[3:]


def test_erasure_deletes_a_damaged_key_and_the_temporary_file_of_a_killed_write(tmp_path):
    directory, keys = KeyDirectory(tmp_path / "data"), [generate_key_tree(), generate_key_tree()]
    for key in keys:
        directory.save_key(key)
    path, damaged_path = (tmp_path / "data" / "decision-keys" / f"{key.key_id}.tree" for key in keys)
    shutil.copy(path, path.with_name(f".{keys[0].key_id[::-1]}.tree.x.tmp"))
    damaged_path.write_bytes(damaged_path.read_bytes()[:-1])
    directory.redact_records(create_erasure_entry({"client": ["Acme"]}))
    assert list(path.parent.iterdir()) == [path]


def test_process_with_a_key_from_before_an_erasure_knows_a_later_id_as_erased(open_router, tmp_path):
    router = open_router()
    decryptor, embedding = TokenDecryptor(router.settings), create_embeddings(1)[0]
    assert decryptor.decrypt_token(*parse_decision_id(router.route(embedding, client="Acme").decision_id))
    router.close()
    run_command("client", "erase", "--data-directory", tmp_path / "data", "--client=Acme")
    with pytest.raises(NotFoundError, match="was erased"):
        decryptor.decrypt_token(*parse_decision_id(open_router().route(embedding, client="Acme").decision_id))
