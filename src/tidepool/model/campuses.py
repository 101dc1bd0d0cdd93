"""The rule for restricted data (rule 16). See journal/restricted-data.md."""

from typing import TypeAlias

from tidepool.model.ids import CampusName

Campuses: TypeAlias = tuple[CampusName, ...]  # to which a job is bound; empty if it is not


def allows(campuses: Campuses, campus: CampusName) -> bool:
    """Whether a host or a relay that is enrolled on `campus` may be given any of such a job's bytes."""
    return not campuses or campus in campuses
