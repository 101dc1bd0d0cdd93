"""The pool's enrolled machines, the tokens that let them join, and the campuses' plans."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.tokens import Tokens
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.model import limits
from tidepool.model.access import Act, TokenView, hash_token, id_of
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.fleet import MAX_WAKE_COMMAND, MAX_WATTS, CampusPlan
from tidepool.model.hardware import Hardware
from tidepool.model.ids import Address, CampusName, LabName, TokenId
from tidepool.model.revocations import Revoked
from tidepool.model.views import JoinGrant, Member, Role

MAX_LABS_PER_CAMPUS = 2_000
_A_CAMPUS = "a campus"
_MAY_REPLACE = " If this is that machine, imaged afresh, add --replace."


class Members:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, audit: Audit, issued: Tokens) -> None:
        self.on_member: Callable[[Member], None] = lambda member: None  # enrolled, replaced or revoked
        self.on_plans: Callable[[], None] = lambda: None
        self._outbox = outbox
        self._audit = audit
        self._issued = issued
        self._grants = dict(ledger.rows(Table.JOIN, JoinGrant))
        self._unused = set(ledger.raw(Table.UNUSED))
        self._plans = dict(ledger.rows(Table.PLAN, CampusPlan))
        self.drained = dict(ledger.rows(Table.DRAIN, CampusName))  # labs and hosts, with their campuses
        self.given_up = frozenset(ledger.raw(Table.GIVEN_UP))
        self._barred = set(ledger.raw(Table.BARRED))
        self._members: dict[str, Member] = {}
        self._by_role: dict[Role, dict[str, Member]] = {role: {} for role in Role}
        self._meanings = self._names_in_use(self._plans.values())  # what each name stands for
        for _, member in ledger.rows(Table.MEMBER, Member):
            self._remember(member)

    def get(self, name: str) -> Member | None:
        return self._members.get(name)

    def of_role(self, role: Role) -> list[Member]:
        """Revoked ones too."""
        return sorted(self._by_role[role].values(), key=lambda member: member.name)

    def require(self, name: str, role: Role | None = None) -> Member:
        member = self._members.get(name)
        if member is None or member.revoked or role not in (None, member.role):
            raise TidepoolError(
                Code.FORBIDDEN,
                f"{name[:80]!r} is not an enrolled {role or 'member'} of this pool, or it was revoked. "
                "Join again under a new name.",
            )
        return member

    def refuse_if_revoked(self, name: str) -> None:
        """Unlike `require`, it lets through one whose enrolment the ledger has lost."""
        if name in self._members or name in self._barred:
            self.require(name)

    def refuse_if_replaced(self, name: str, enrolment: int) -> None:
        if (member := self._members.get(name)) and enrolment < member.enrolment:
            raise TidepoolError(Code.FORBIDDEN, f"Another folder has joined as {name}, in place of this one.")

    def brokers(self, campus: CampusName | None = None) -> tuple[Address, ...]:
        brokers = (each for each in self.of_role(Role.BROKER) if campus in (None, each.campus))
        return tuple(broker.address for broker in brokers if broker.address and not broker.revoked)

    def inside_addresses(self) -> dict[CampusName, dict[Address, Address]]:
        found: dict[CampusName, dict[Address, Address]] = {}
        for server in (*self.of_role(Role.BROKER), *self.of_role(Role.SITE)):
            if server.address and server.inside and not server.revoked:
                found.setdefault(server.campus, {})[server.address] = server.inside
        return found

    def inside_brokers(self) -> dict[CampusName, tuple[Address, ...]]:
        return {
            campus: tuple(inside[each] for each in self.brokers(campus) if each in inside)
            for campus, inside in self.inside_addresses().items()
        }

    def plan(self, campus: CampusName) -> CampusPlan:
        drained = tuple(sorted(name for name, place in self.drained.items() if place == campus))
        plan, links_brokers = self._plans.get(campus), 0 < len(self.brokers(campus)) < len(self.brokers())
        return replace(plan or CampusPlan(campus), drained=drained, links_brokers=links_brokers)

    def plans(self) -> tuple[CampusPlan, ...]:
        """Those that an administrator has applied."""
        return tuple(self._plans[campus] for campus in sorted(self._plans))

    def add_join_token(self, grant: JoinGrant, token: str, expires_in: float | None = None) -> None:
        """`token` must be unguessable. It admits one server, or any number of hosts until it is revoked."""
        _check_lab(grant.role, grant.lab)
        names = _check_names(_place_names(grant.campus, grant.lab), self._meanings)
        digest = hash_token(token)
        if self._grants.get(digest, grant) != grant:
            raise TidepoolError(Code.CONFLICT, "That token is bound to another place. Make a new one.")
        if digest in self._grants:
            return
        self._outbox.boundary()
        self._meanings.update(names)
        self._issued.issue(digest, expires_in, _described(grant))
        if grant.role is not Role.HOST:
            self._unused.add(digest)
            self._outbox.put(Table.UNUSED.key(digest), True)
        self._grants[digest] = grant
        self._outbox.put(Table.JOIN.key(digest), grant)

    def token_views(self, only: TokenId | None = None) -> dict[str, TokenView]:
        """By their hashes."""
        views = {}
        for digest, grant in self._grants.items():
            if only in (None, id_of(digest)):
                state = "valid" if grant.role is Role.HOST or self._is_unused(digest, grant) else "used"
                view = TokenView(id_of(digest), grant.role.value, None, grant.campus, grant.lab, state=state)
                views[digest] = self._issued.dated(digest, view)
        return views

    def grant_of(self, token: str) -> JoinGrant:
        grant = self._grants.get(digest := hash_token(token))
        if grant is None:
            raise TidepoolError(
                Code.UNAUTHENTICATED,
                "This pool does not know that join token, or it was revoked. "
                "Ask an administrator for a new one.",
            )
        self._issued.require_in_force(digest, "That join token")
        return grant

    def revoke_join_token(self, token: str) -> None:
        digest = hash_token(token)
        if digest not in self._grants and all(w.name != digest for w in self._outbox.revocations.values()):
            raise TidepoolError(
                Code.NOT_FOUND,
                "Nothing was revoked: this pool does not know that join token. It is miscopied, or "
                "another pool's, or was revoked long ago.",
            )
        self.revoke_join_digest(digest)

    def suspend_join_tokens(self) -> None:
        for digest in self._grants:
            self._issued.suspend(digest)

    def revoke_join_tokens(self) -> None:
        for digest in list(self._grants):
            self.revoke_join_digest(digest)

    def forget_given_up(self) -> None:
        for name in self.given_up:
            self._outbox.delete(Table.GIVEN_UP.key(name))
        self.given_up = frozenset()

    def revoke_unused_server_tokens(self) -> None:
        """For a ledger that may have lost their use."""
        for digest, grant in list(self._grants.items()):
            if grant.role is not Role.HOST and self._is_unused(digest, grant):
                self.revoke_join_digest(digest)

    def revoke_join_digest(self, digest: str) -> None:
        if grant := self._grants.pop(digest, None):
            self._outbox.boundary()
            self._outbox.log_revocation(Revoked.TOKEN, digest)
            self._outbox.delete(Table.JOIN.key(digest))
            self._issued.forget(digest)
            self._audit.record(Act.TOKEN_REVOKE, id_of(digest), _described(grant))
            self._use_up(digest)
            self._meanings = self._names_in_use(self._plans.values())

    def enrol(
        self,
        token: str,
        name: str,
        key: str,
        address: Address | None = None,
        *,
        owns_key: bool = False,
        inside: Address | None = None,
        hardware: Hardware | None = None,
    ) -> Member:
        """A server's used token only repeats a join, for one who has proved that the key is theirs."""
        self._outbox.refuse_if(self._outbox.doubt.copied or self._outbox.doubt.review)
        grant, digest = self.grant_of(token), hash_token(token)
        is_repeat = owns_key and name in self._members  # `add` refuses any other key
        if not (grant.role is Role.HOST or is_repeat or self._is_unused(digest, grant)):
            raise TidepoolError(
                Code.FORBIDDEN,
                f"That token has been used, and admits only one {grant.role}. "
                f"Get another from `tidepool token {grant.role}`.",
            )
        member = Member(name, grant.role, grant.campus, grant.lab, key, address, inside=inside)
        known = self._members.get(name)
        is_new, earlier = known is None, known or member
        with self._audit.acting(name, id_of(digest)):
            member = self.add(
                replace(member, enrolment=earlier.enrolment, hardware=hardware or earlier.hardware)
            )
        if grant.role is not Role.HOST and is_new:  # a ledger that loses this write revokes the token
            self._outbox.log_revocation(Revoked.TOKEN, digest)
        if grant.role is Role.SITE and is_new:  # and its review waits for this controller
            self._outbox.log_revocation(Revoked.TOKEN, f"{grant.campus}/{name}")
        if grant.role is Role.HOST and is_new:  # and its jobs for this host, which may have their saves
            self._outbox.log_revocation(Revoked.TOKEN, f"{name} {grant.campus} {grant.lab}")
        self._use_up(digest)
        return member

    def add(self, member: Member) -> Member:
        """May be repeated with the same key, and may then change the address."""
        _check_lab(member.role, member.lab)
        known = self._members.get(member.name)
        advice = _MAY_REPLACE if known and known.lab and known.lab == member.lab else ""
        if member.name in self._barred or (known and known.revoked):
            raise TidepoolError(
                Code.CONFLICT,
                f"{member.name} was revoked. Join under another name, in a new folder.{advice}",
                Subcode.NAME_TAKEN,
            )
        if (
            known
            and replace(known, address=member.address, inside=member.inside, hardware=member.hardware)
            != member
        ):
            raise TidepoolError(
                Code.CONFLICT,
                f"Another machine has enrolled as {member.name}. Join under another name.{advice}",
                Subcode.NAME_TAKEN,
            )
        _check_names(_member_names(member), self._meanings)
        if known != member:
            self._store(member, None if known and known.key == member.key else Act.NODE_JOIN)
        return member

    def replace_host(
        self, known: Member, key: str, enrolment: int, hardware: Hardware | None, token: str
    ) -> None:
        """See replacements.py."""
        with self._audit.acting(known.name, id_of(hash_token(token))):
            new = replace(known, key=key, revoked=False, enrolment=enrolment, hardware=hardware)
            self._store(new, Act.NODE_REPLACE)
        self._outbox.log_revocation(Revoked.MEMBER, f"{new.name} {enrolment} {new.campus} {new.lab}")

    def replace_again(self, revoked: str) -> None:
        """From the revocation of a host's earlier keys, which the ledger has lost."""
        name, enrolment, campus, lab = revoked.split(" ")
        known = self._members.get(name) or self.add(Member(name, Role.HOST, campus, lab))
        if known.role is Role.HOST and int(enrolment) > known.enrolment:
            self._store(replace(known, key="", revoked=False, enrolment=int(enrolment)), Act.NODE_REPLACE)

    def learn_replacement(self, name: str, enrolment: int) -> None:
        """From its certificate, if the ledger has lost it."""
        if (known := self._members.get(name)) and not known.revoked and enrolment > known.enrolment:
            self._store(replace(known, key="", enrolment=enrolment))

    def learn_key(self, member: Member, key: str) -> None:
        """From its certificate. One that a recovery took back has none on record."""
        if not (member.key or member.revoked):
            self._store(replace(member, key=key))

    def forget_brokers_keys(self) -> None:
        """With an old one and a used token, a thief could repeat a join, and be sent the pool's keys."""
        for broker in self.of_role(Role.BROKER):
            self._store(replace(broker, key=""))

    def revoke(self, name: str) -> Member:
        member = self._members.get(name)
        if member is None:
            return self._bar(name)
        if not member.revoked:
            if member.role is Role.BROKER and self.brokers() == (member.address,):
                raise TidepoolError(Code.CONFLICT, f"{name} is the only broker. Add another one first.")
            self._store(replace(member, revoked=True), Act.NODE_REVOKE)
            self._outbox.log_revocation(Revoked.MEMBER, name)
        return self._members[name]

    def apply_plans(self, plans: Iterable[CampusPlan]) -> None:
        """Replaces the plans of these campuses, and leaves the others'. What is drained stays so."""
        plans = tuple(replace(plan, drained=()) for plan in plans)
        for plan in plans:
            _check_plan(plan)
        replaced = {plan.name for plan in plans}
        others = self._names_in_use(plan for plan in self._plans.values() if plan.name not in replaced)
        names = [name for plan in plans for name in _plan_names(plan)]
        self._meanings = others | _check_names(names, others)
        for plan in plans:
            self._outbox.boundary()
            if self._plans.get(plan.name) != plan:
                self._audit.record(Act.POOL_FLEET, plan.name)
            self._plans[plan.name] = plan
            self._outbox.put(Table.PLAN.key(plan.name), plan)
        self.on_plans()

    def set_drained(self, campus: CampusName, name: str, drained: bool) -> None:
        if drained == (name in self.drained):
            return
        self._outbox.boundary()
        self._audit.record(Act.NODE_DRAIN if drained else Act.NODE_UNDRAIN, name)
        if drained:
            self.drained[name] = campus
            self._outbox.put(Table.DRAIN.key(name), campus)
        else:
            del self.drained[name]
            self._outbox.delete(Table.DRAIN.key(name))
        self.on_plans()

    def _is_unused(self, digest: str, grant: JoinGrant) -> bool:
        """Before 0.3.0 no mark was kept, but a token has admitted nobody if its campus has no such server."""
        servers = self._by_role[grant.role].values()
        return digest in self._unused or all(server.campus != grant.campus for server in servers)

    def _use_up(self, digest: str) -> None:
        if digest in self._unused:
            self._unused.remove(digest)
            self._outbox.delete(Table.UNUSED.key(digest))

    def _bar(self, name: str) -> Member:
        """A recovered pool would take back a node that it has forgotten. Such a member has no campus."""
        if not self._outbox.has_recovered or name in self._meanings:
            raise TidepoolError(Code.NOT_FOUND, f"No machine has enrolled as {name[:80]!r}.")
        limits.check_name("name", name)
        self._outbox.boundary()
        self._barred.add(name)
        self._outbox.log_revocation(Revoked.MEMBER, name)
        self._outbox.put(Table.BARRED.key(name), True)
        self._audit.record(Act.NODE_REVOKE, name, "a name that the pool does not know")
        return Member(name, Role.HOST, "", revoked=True)

    def _store(self, member: Member, act: Act | None = None) -> None:
        self._outbox.boundary()
        self._remember(member)
        self._outbox.put(Table.MEMBER.key(member.name), member)
        if act:
            self._audit.record(act, member.name, _described(member))
        self.on_member(member)

    def _remember(self, member: Member) -> None:
        self._members[member.name] = self._by_role[member.role][member.name] = member
        self._meanings.update(_member_names(member))

    def _names_in_use(self, plans: Iterable[CampusPlan]) -> dict[str, str]:
        """By tokens, members and those plans."""
        names = [name for grant in self._grants.values() for name in _place_names(grant.campus, grant.lab)]
        names += (name for plan in plans for name in _plan_names(plan))
        names += (name for member in self._members.values() for name in _member_names(member))
        return dict(names)


def _described(node: JoinGrant | Member) -> str:
    return f"{node.role} {f'in {node.lab} ' if node.lab else ''}on {node.campus}"


def _check_names(names: list[tuple[str, str]], meanings: dict[str, str]) -> dict[str, str]:
    checked: dict[str, str] = {}
    for name, meaning in names:
        limits.check_name(f"name for {meaning}", name)
        taken = meanings.get(name) or checked.setdefault(name, meaning)
        if taken != meaning:
            raise TidepoolError(
                Code.CONFLICT,
                f"{name} is the name of {taken}, so it cannot name {meaning}. Names of nodes, labs and "
                "campuses are unique across the pool: choose another.",
                Subcode.NAME_TAKEN,
            )
    return checked


def _place_names(campus: CampusName, lab: LabName | None) -> list[tuple[str, str]]:
    return [(campus, _A_CAMPUS)] + ([] if lab is None else [(lab, f"a lab on {campus}")])


def _member_names(member: Member) -> list[tuple[str, str]]:
    return [*_place_names(member.campus, member.lab), (member.name, f"a {member.role}")]


def _plan_names(plan: CampusPlan) -> list[tuple[str, str]]:
    return [
        (plan.name, _A_CAMPUS),
        *(name for lab in plan.labs for name in _place_names(plan.name, lab.name)),
    ]


def _check_lab(role: Role, lab: LabName | None) -> None:
    if (role is Role.HOST) != (lab is not None):
        raise TidepoolError(Code.INVALID, "A host must be given a lab, and no other kind of node has one.")


def _check_plan(plan: CampusPlan) -> None:
    limits.check_range("the number of labs on a campus", len(plan.labs), 0, MAX_LABS_PER_CAMPUS)
    limits.check_range("the length of a timezone's name", len(plan.timezone), 1, limits.MAX_NAME_CHARACTERS)
    limits.check_range("share", plan.share, 0.001, 1)
    limits.check_range("daily_writes, in bytes,", plan.daily_writes, 1, limits.MAX_SIZE_BYTES)
    limits.check_range("a restart's time, in seconds after midnight,", plan.restarts_at or 0, 0, 86_400)
    relay_link = plan.host_link if plan.relay_link is None else plan.relay_link
    for rate in (plan.uplink, plan.host_link, relay_link, *(lab.link for lab in plan.labs)):
        limits.check_range("a link's rate, in bytes a second,", rate, 1, limits.MAX_SIZE_BYTES)
    for lab in plan.labs:
        limits.check_range("a closing time, in seconds after midnight,", lab.closes_at or 0, 0, 86_400)
        limits.check_range("the length of a wake_command", len(lab.wake_command), 0, MAX_WAKE_COMMAND)
        limits.check_range("watts", lab.watts, 0, MAX_WATTS)
