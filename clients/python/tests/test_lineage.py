import pytest

import lockcell
from lockcell._endpoint import Endpoint
from lockcell._lineage import Lineage
from lockcell._models import Json
from lockcell._threaded.runtime import run_blocking


def test_only_a_descendant_that_the_client_has_not_left_is_a_successor() -> None:
    original = {"cell_id": "original", "alias_ids": ["voter"]}
    first = {"cell_id": "first", "ancestor_ids": ["original"]}
    second = {"cell_id": "second", "ancestor_ids": ["voter"]}
    unrelated = {"cell_id": "unrelated", "ancestor_ids": ["other"]}
    lineage = Lineage()
    for adopted, expected in ((original, [first, second]), (first, [second]), (second, [])):
        lineage = lineage.add_identity(adopted)
        assert list(filter(lineage.is_succeeded_by, [original, first, second, unrelated])) == expected
    assert not Lineage().add_identity(first).is_succeeded_by(original)


@pytest.mark.parametrize("informed_by", ["nobody", "cell", "removed member"])
def test_removed_voter_blocks_no_successor(informed_by: str, monkeypatch: pytest.MonkeyPatch) -> None:
    configured, learned = "127.0.0.1:1", "127.0.0.1:2"
    members = [{"name": name, "http_address": name, "gateway_only": False} for name in (configured, learned)]
    remaining_members = members[:1]  # select_members sorts members in place, by a random seed.
    identities: dict[str, Json] = {
        name: {"name": name, "cell_id": "original", "ready": True, "members": members}
        for name in (configured, learned)
    }

    async def get_identity(endpoint: Endpoint, _timeout: float) -> Json:
        return identities[endpoint.address]

    for method in ("fetch_identity", "probe_identity"):
        monkeypatch.setattr(Endpoint, method, get_identity)
    with lockcell.Client([configured]) as client:
        discovery = client._core._transport._discovery
        run_blocking(discovery._check_cell(discovery.configured[0], identities[configured], 1))
        run_blocking(discovery.select_members(discovery.configured, 1))
        identities[learned]["ready"] = False
        if informed_by == "cell":
            identities[configured]["members"] = remaining_members
            run_blocking(discovery.select_members(discovery.configured, 1))
        elif informed_by == "removed member":
            identities[learned]["members"] = remaining_members
        successor = {"cell_id": "restored", "ancestor_ids": ["original"], "ready": True}
        assert run_blocking(discovery._is_replacement(discovery.configured[0], successor, 1)) == (
            informed_by != "nobody"
        )


@pytest.mark.parametrize(
    ("own_aliases", "other_aliases"), [([], []), (["a"], []), ([], ["b"]), (["a"], ["b"])]
)
@pytest.mark.parametrize("addresses", ["111", "1", "123"])
def test_equal_advertised_addresses_do_not_make_a_successor(
    own_aliases: list[str], other_aliases: list[str], addresses: str
) -> None:
    members = [{"http_address": address, "gateway_only": False} for address in addresses]
    lineage = Lineage().add_identity({"cell_id": "original", "alias_ids": own_aliases, "members": members})
    assert not lineage.is_succeeded_by({"cell_id": "other", "alias_ids": other_aliases, "members": members})
