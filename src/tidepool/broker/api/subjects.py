"""What each change is about. Changes that share no subject may be carried out in either order."""

from tidepool.broker.core.callers import WHOLE, Subject
from tidepool.model.access import NewUsersRequest, hash_token, id_of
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
    if kind == "datasets":
        return [(f"{user}/dataset", named)]
    if isinstance(request, NewUsersRequest):
        return [("users", WHOLE), ("tokens", WHOLE)]
    if isinstance(request, JoinTokenRequest | TokenRequest):
        return [("tokens", id_of(hash_token(request.secret))), *[(kind, named)] * bool(named)]
    if isinstance(request, UserRequest):
        named = request.name.lower() if "@" in request.name else request.name
    return [(kind, named or WHOLE)]
