"""Reads what a provider has said of a user. A claim that is missing grants nothing."""

from collections.abc import Mapping
from typing import TypeAlias

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.limits import is_group_name, user_name
from tidepool.model.sign_in import Provider

Claims: TypeAlias = Mapping[str, object]

VERIFIED_CLAIMS = ("email_verified", "xms_edov")  # the second is Entra's
_GOOGLE = "https://accounts.google.com"


def is_complete(provider: Provider, claims: Claims) -> bool:
    is_vouched_for = provider.user_claim != "email" or not claims.keys().isdisjoint(VERIFIED_CLAIMS)
    return is_vouched_for and {provider.user_claim, provider.groups_claim} <= claims.keys()


def joined(in_token: Claims, in_userinfo: Claims) -> Claims:
    """Each says only whether its own address is verified."""
    if in_userinfo.get("email", in_token.get("email")) != in_token.get("email"):
        in_token = {name: said for name, said in in_token.items() if name not in VERIFIED_CLAIMS}
    return {**in_token, **in_userinfo, "iat": in_token["iat"]}


def user_in(provider: Provider, claims: Claims) -> UserName:
    said = claims.get(provider.user_claim)
    if not isinstance(said, str):
        raise TidepoolError(
            Code.FORBIDDEN,
            f"The provider gives no `{provider.user_claim}`. Ask an administrator to name another claim.",
        )
    return user_name(said if "@" in said else f"{said}@{provider.domain}")


def require_verified(provider: Provider, claims: Claims, *, is_known: bool) -> None:
    """`is_known` if that very subject has had the address verified before."""
    if provider.user_claim != "email":
        return
    said = [claims[name] for name in VERIFIED_CLAIMS if claims.get(name) is not None]
    # Outside a campus's own accounts, Google says only that the address was hers once.
    is_outsider = provider.issuer == _GOOGLE and provider.domain != "gmail.com" and not claims.get("hd")
    if is_outsider or any(each not in (True, "true", "True", "1") for each in said):
        raise TidepoolError(Code.FORBIDDEN, "The provider has not verified your mail address.")
    if not (said or is_known or provider.trusts_email):
        raise TidepoolError(
            Code.FORBIDDEN,
            "The provider does not say that it has verified your mail address. If its users cannot choose "
            "their addresses, an administrator can repeat `tidepool providers add` with --trust-email.",
        )


def groups_in(provider: Provider, claims: Claims) -> list[str] | None:
    """None if it says nothing of groups."""
    if (said := claims.get(provider.groups_claim)) is None:
        return None
    texts = (each for each in (said if isinstance(said, list) else [said]) if isinstance(each, str))
    return [name for each in texts if is_group_name(name := each.removeprefix("/"))]
