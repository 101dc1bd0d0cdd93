"""Keys and certificates, all P-256. An agent imports this only when the pool's key has changed."""

import datetime
import ipaddress
from collections.abc import Sequence
from contextlib import suppress

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from tidepool.model.errors import Code, TidepoolError
from tidepool.net.addresses import as_ip
from tidepool.net.identity import Identity, Role, tls_name

# A slow clock must not find a new certificate too young.
_VALID_FROM = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_NEVER = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)
_PUBLIC_KEY_FORM = (serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
_PROOF_LABEL = b"tidepool join "
_SUCCESSOR_LABEL = b"tidepool successor "
_SUBJECT_PARTS = (
    NameOID.ORGANIZATION_NAME,
    NameOID.LOCALITY_NAME,
    NameOID.ORGANIZATIONAL_UNIT_NAME,
    NameOID.COMMON_NAME,
    NameOID.GENERATION_QUALIFIER,
)


def new_key() -> str:
    key = ec.generate_private_key(ec.SECP256R1())
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()


def public_key_of(key_pem: str) -> bytes:
    """In DER. It is all that a joining node sends of its key."""
    return _private_key(key_pem).public_key().public_bytes(*_PUBLIC_KEY_FORM)


def prove_key(key_pem: str, secret: str) -> bytes:
    return _private_key(key_pem).sign(_PROOF_LABEL + secret.encode(), ec.ECDSA(hashes.SHA256()))


def proves_key(proof: bytes, public_key: bytes, secret: str) -> bool:
    """A member's public key is in its certificate, so to know it shows nothing."""
    return _has_signed(public_key, _PROOF_LABEL + secret.encode(errors="replace"), proof)


def sign_successor(key_pem: str, heir_pem: str) -> bytes:
    return _private_key(key_pem).sign(_SUCCESSOR_LABEL + heir_pem.encode(), ec.ECDSA(hashes.SHA256()))


def has_signed_successor(authority_pem: str, heir_pem: str, signature: bytes) -> bool:
    key = x509.load_pem_x509_certificate(authority_pem.encode()).public_key()
    return _has_signed(key.public_bytes(*_PUBLIC_KEY_FORM), _SUCCESSOR_LABEL + heir_pem.encode(), signature)


def _has_signed(public_key: bytes, signed: bytes, signature: bytes) -> bool:
    try:
        checked_public_key(public_key).verify(signature, signed, ec.ECDSA(hashes.SHA256()))
    except InvalidSignature:
        return False
    return True


def title_of(authority_pem: str) -> str:
    """It is the pool's own, and outlasts a change of its key. It proves nothing. Empty if it is damaged."""
    try:
        subject = x509.load_pem_x509_certificate(authority_pem.encode()).subject
    except (ValueError, x509.InvalidVersion):
        return ""
    return "".join(str(part.value) for part in subject)


def new_authority(title: str, key_pem: str | None = None) -> tuple[str, str]:
    """A self-signed certificate and its key, which is new unless one is given."""
    key_pem = key_pem or new_key()
    key = _private_key(key_pem)
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, title)])
    builder = _builder(name, key.public_key(), name, key.public_key(), is_authority=True)
    certificate = builder.not_valid_after(_NEVER).sign(key, hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM).decode(), key_pem


def constrained_authority(certificate_pem: str, hosts: Sequence[str]) -> str:
    """The authority as a trust anchor that can vouch only for web servers at `hosts`.

    Every broker has the authority's key, and could otherwise pose as any site to a browser that trusts it.
    An anchor is trusted for its name and key, whoever signed it. So a throwaway key signs this one, on the
    user's machine, and no broker has a say in its constraints.
    """
    authority = x509.load_pem_x509_certificate(certificate_pem.encode())
    key = checked_public_key(authority.public_key().public_bytes(*_PUBLIC_KEY_FORM))
    ips = [x509.IPAddress(ipaddress.ip_network(ip)) for host in hosts if (ip := as_ip(host))]
    names = [x509.DNSName(name) for name in (tls_name(Role.BROKER), *hosts) if not as_ip(name)]
    # A kind of name that is not mentioned is not constrained at all.
    excluded = None if ips else [x509.IPAddress(ipaddress.ip_network(net)) for net in ("0.0.0.0/0", "::/0")]
    certificate = (
        _builder(authority.subject, key, authority.subject, key, is_authority=True)
        .not_valid_after(authority.not_valid_after_utc)
        .add_extension(x509.NameConstraints([*names, *ips], excluded), critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .sign(_private_key(new_key()), hashes.SHA256())
    )
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


class Authority:
    def __init__(self, certificate_pem: str, key_pem: str) -> None:
        self._name = x509.load_pem_x509_certificate(certificate_pem.encode()).subject
        self._key = _private_key(key_pem)

    def issue(
        self,
        identity: Identity,
        public_key: bytes,
        hosts: Sequence[str] = (),
        until: datetime.datetime = _NEVER,
    ) -> str:
        """`hosts` are IPs or DNS names, for programs such as curl and etcd that check where they dialled."""
        names: list[x509.GeneralName] = [
            x509.DNSName(tls_name(identity.role)),
            x509.DNSName(tls_name(identity.role, identity.name)),
            *(x509.IPAddress(ip) if (ip := as_ip(host)) else x509.DNSName(host) for host in hosts),
        ]
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        key = checked_public_key(public_key)
        certificate = (
            _builder(_subject(identity), key, self._name, self._key.public_key(), is_authority=False)
            .not_valid_after(until)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .sign(self._key, hashes.SHA256())
        )
        return certificate.public_bytes(serialization.Encoding.PEM).decode()


def holder_of(certificate_pem: str, *authorities: str) -> tuple[Identity, bytes]:
    """The member and the public key in a certificate that one of them issued, however long ago."""
    for each in authorities:
        with suppress(ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            certificate = x509.load_pem_x509_certificate(certificate_pem.encode())
            certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(each.encode()))
            return _identity_in(certificate.subject), certificate.public_key().public_bytes(*_PUBLIC_KEY_FORM)
    raise TidepoolError(Code.FORBIDDEN, "That is not a certificate of this pool.")


def _subject(identity: Identity) -> x509.Name:
    values = (identity.campus, identity.lab, str(identity.role), identity.name, str(identity.enrolment or ""))
    parts = zip(_SUBJECT_PARTS, values, strict=True)
    return x509.Name([x509.NameAttribute(oid, value) for oid, value in parts if value])


def _identity_in(subject: x509.Name) -> Identity:
    """Raises `ValueError` for the authority's own subject, which has no role."""
    values = {part.oid: str(part.value) for part in subject}
    campus, lab, role, name, enrolment = (values.get(oid, "") for oid in _SUBJECT_PARTS)
    return Identity(Role(role), name, campus, lab, int(enrolment or 0))


def _builder(
    subject: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePublicKey,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALID_FROM)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key), False)
    )


def _private_key(pem: str) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(pem.encode(), password=None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def checked_public_key(der: bytes) -> ec.EllipticCurvePublicKey:
    try:
        key = serialization.load_der_public_key(der)
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(key.curve, ec.SECP256R1):
        raise TidepoolError(Code.INVALID, "The public key must be a P-256 key in DER.")
    return key
