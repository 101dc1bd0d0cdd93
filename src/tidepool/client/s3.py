"""Turns an s3:// address into a web address. It is signed here, so the user's keys stay on her machine."""

import os
import threading
from typing import Any
from urllib.parse import quote

import botocore
import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from tidepool.model.errors import TidepoolError
from tidepool.net.urls import bad_address

SIGNED_SECONDS = 12 * 3600  # within which the pool can resume a broken download
_ASK_THE_NETWORK = ("iam-role", "container-role")  # a laptop would wait for a cloud's metadata service


class Signer:
    """With the keys, region and endpoint that the `aws` command would use. Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._clients: dict[bool, Any] = {}

    def signed(self, address: str, action: str) -> str:
        """Unsigned if the user has no keys, which does for a public bucket."""
        bucket, key = _split(address)
        return self._web_address(address, bucket, key, action, may_sign=True)

    def prefix(self, address: str) -> str:
        """That of all the web addresses of what lies below `address`."""
        bucket, key = _split(address)
        return self._web_address(address, bucket, "k", "get_object", may_sign=False).removesuffix(
            "k"
        ) + quote(key, safe="/*")

    def _web_address(self, address: str, bucket: str, key: str, action: str, may_sign: bool) -> str:
        try:
            with self._lock:
                if may_sign not in self._clients:
                    self._clients[may_sign] = _client(may_sign)
                names = {"Bucket": bucket, "Key": key}
                return str(self._clients[may_sign].generate_presigned_url(action, names, SIGNED_SECONDS))
        except (BotoCoreError, ClientError, ValueError) as error:
            raise _unusable(address, error) from None


def _client(may_sign: bool) -> Any:
    session = botocore.session.Session()
    for name in _ASK_THE_NETWORK:
        session.get_component("credential_provider").remove(name)
    version = "s3v4" if may_sign and session.get_credentials() else botocore.UNSIGNED
    # The mode "auto" would ask that service for the region.
    config = Config(signature_version=version, defaults_mode="legacy")
    # The `aws` command reads that variable first, and botocore not at all.
    return session.create_client("s3", os.environ.get("AWS_REGION") or None, config=config)


def _split(address: str) -> tuple[str, str]:
    bucket, _, key = address.partition("://")[2].partition("/")
    if not bucket or "@" in bucket or ":" in bucket:
        raise bad_address(address, "write s3://BUCKET/KEY. The server and keys come from your AWS settings")
    if {".", ".."} & set(key.split("/")):
        raise bad_address(address, "`.` and `..` cannot be parts of its key")
    return bucket, key


def _unusable(address: str, error: Exception) -> TidepoolError:
    return bad_address(
        address, " ".join(str(error).partition(": Bucket name must")[0].split())[:300].rstrip(".")
    )
