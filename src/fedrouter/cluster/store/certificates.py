"""A private certificate authority for one replicated store. Its key is never written to disk."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

VALIDITY = timedelta(days=3650)
_CLOCK_SKEW = timedelta(days=1)


def _create_name(unit: str) -> x509.Name:
    # No common name: etcd's HTTP gateway can refuse a client certificate that has one.
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit)])


def _create_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


class CertificateAuthority:
    def __init__(self) -> None:
        self._key = ec.generate_private_key(ec.SECP256R1())
        self._name = _create_name("fedrouter store CA")
        # The arguments allow only key_cert_sign and crl_sign.
        key_usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
        builder = self._create_builder(self._name, self._key, is_authority=True)
        self.certificate = self._sign_certificate(builder.add_extension(key_usage, critical=True))

    def issue_certificate(self, name: str, hosts: Sequence[str], *, is_client: bool) -> tuple[bytes, bytes]:
        """Return a server certificate for `hosts` and its key, as PEM. `is_client` admits it to etcd and Patroni."""
        key = ec.generate_private_key(ec.SECP256R1())
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, *([ExtendedKeyUsageOID.CLIENT_AUTH] if is_client else [])]
        builder = (
            self._create_builder(_create_name(name), key, is_authority=False)
            .add_extension(x509.SubjectAlternativeName(map(_create_alternative_name, hosts)), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        )
        key_bytes = key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        return self._sign_certificate(builder), key_bytes

    def _create_builder(
        self, subject: x509.Name, key: ec.EllipticCurvePrivateKey, is_authority: bool
    ) -> x509.CertificateBuilder:
        now = datetime.now(UTC)
        return (
            x509.CertificateBuilder(
                self._name, subject, key.public_key(), x509.random_serial_number(), now - _CLOCK_SKEW, now + VALIDITY
            )
            .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
        )

    def _sign_certificate(self, builder: x509.CertificateBuilder) -> bytes:
        return builder.sign(self._key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
