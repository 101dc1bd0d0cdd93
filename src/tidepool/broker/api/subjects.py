"""What each change is about. Changes that share no subject may be carried out in either order."""

from tidepool.broker.core.accounts import hash_token
from tidepool.broker.core.callers import WHOLE, Subject
from tidepool.model.ids import UserName
from tidepool.model.routes import BatchRequest, JoinTokenRequest, TokenRequest
from tidepool.model.views import Request, RerunRequest, SubmitRequest, UserRequest


def subject_of_key(user: UserName, key: str) -> Subject:
    return f"{user}/key", hash_token(key)


def subjects_of(path: str, user: UserName, named: str, request: Request) -> list[Subject]:
    """`path` is the route's, and `named` is the job or the name in it."""
    kind = path.split("/")[2]
    if kind in ("jobs", "batches"):
        array, _, task = named.partition(".")
        jobs = [(f"{user}/job/{array}", task or WHOLE)] if named else []
        parts = request.submissions if isinstance(request, BatchRequest) else (request,)
        keys = (each.key for each in parts if isinstance(each, SubmitRequest | RerunRequest))
        return [*jobs, *(subject_of_key(user, key) for key in keys if key is not None)]
    if isinstance(request, UserRequest):
        named = request.name
    elif kind == "join-tokens" and isinstance(request, JoinTokenRequest | TokenRequest):
        named = hash_token(request.secret)
    return [(kind, named or WHOLE)]
