import msgspec
import pytest

from fedrouter.errors import SignatureError
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import derive_public_key, generate_private_key
from fedrouter.formats.table import decode_table
from tests.support.samples import create_table_data

PRIVATE_KEY = generate_private_key()
PUBLIC_KEY = derive_public_key(PRIVATE_KEY)


@pytest.mark.parametrize(
    "change", [{"round_id": 8}, {"firm_id": "other"}, {"upload_digest": "1" * 64}, {"credited_weight": 101}]
)
def test_receipt_signature_covers_each_field(change):
    receipt = Receipt(7, "firm", "0" * 64, 100).sign(PRIVATE_KEY)
    receipt.verify(PUBLIC_KEY)
    with pytest.raises(SignatureError):
        msgspec.structs.replace(receipt, **change).verify(PUBLIC_KEY)


def test_table_signature_covers_the_content():
    content = bytearray(create_table_data(version=9).to_bytes(PRIVATE_KEY))
    assert decode_table(bytes(content), PUBLIC_KEY)[1].version == 9
    content[len(content) // 2] ^= 1
    with pytest.raises(SignatureError, match="version=9"):
        decode_table(bytes(content), PUBLIC_KEY)


@pytest.mark.parametrize("private_key", [None, generate_private_key()], ids=["unsigned", "other-key"])
def test_table_without_the_federations_signature_is_refused(private_key):
    with pytest.raises(SignatureError):
        decode_table(create_table_data().to_bytes(private_key), PUBLIC_KEY)
