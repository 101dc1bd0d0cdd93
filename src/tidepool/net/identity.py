"""A member's identity, as the pool's authority wrote it into the member's certificate.

A dialler checks who answers, not where: it gives TLS one of the names below as the server's name. So a host
may change its address, and cannot pose as another host, a controller or a broker.
"""

from typing import Any

from msgspec import Struct

from tidepool.model.ids import CampusName, LabName
from tidepool.model.views import Role as Role

TLS_DOMAIN = "tidepool.invalid"  # reserved, so it is nobody's real name


class Identity(Struct, frozen=True):
    role: Role
    name: str
    campus: CampusName
    lab: LabName = ""  # hosts only
    enrolment: int = 0  # see `Member`


def tls_name(role: Role, name: str | None = None) -> str:
    """The `server_hostname` that only that member, or with no name any member in that role, can answer to."""
    if name is None:
        return f"{role}.{TLS_DOMAIN}"
    # A digest, because DNS names ignore case and allow fewer characters than ours do.
    from hashlib import sha256  # 4 ms that a client's command does not need

    return f"{sha256(name.encode()).hexdigest()[:40]}.{role}.{TLS_DOMAIN}"


def identity_in(certificate: dict[str, Any] | None) -> Identity | None:
    """Reads a verified certificate as `ssl` decodes it. None if the peer showed none."""
    if not certificate:
        return None
    subject = dict(attribute for part in certificate["subject"] for attribute in part)
    if subject.get("organizationalUnitName") not in tuple(Role):
        return None
    return Identity(
        role=Role(subject["organizationalUnitName"]),
        name=subject["commonName"],
        campus=subject["organizationName"],
        lab=subject.get("localityName", ""),
        enrolment=int(subject.get("generationQualifier", 0)),
    )
