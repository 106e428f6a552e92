from concurrent.futures import ThreadPoolExecutor

import pytest

import lockcell


def test_traffic_names_the_busiest_path(client: lockcell.Client) -> None:
    client.put("/config/rate", "1")
    with ThreadPoolExecutor() as executor:
        # The duration exceeds the timeout of one attempt.
        result = executor.submit(client.get_traffic, 2.5, limit=1)
        while not result.done():
            client.get("/config/rate")
    traffic = result.result()
    assert [row.path for row in traffic.paths] == ["/config/rate"]
    assert [row.host for row in traffic.clients] == ["127.0.0.1"]
    assert 0 < traffic.paths[0].requests_per_second <= traffic.total.requests_per_second


def test_quota_limits_only_its_subtree(client: lockcell.Client) -> None:
    client.put("/team/a", "1")
    client.set_path_quota("/team", max_stored_bytes=100)
    client.set_principal_quota("billing", max_sessions=2)
    client.set_principal_quota("billing", max_lock_claims=3)
    with pytest.raises(lockcell.QuotaExceededError):
        client.put("/team/b", "1")
    client.put("/other/b", "1")
    principal_quota = lockcell.Quota(principal="billing", max_sessions=2, max_lock_claims=3)
    assert client.list_quotas() == [
        lockcell.Quota(path="/team", max_stored_bytes=100, stored_bytes=72),
        principal_quota,
    ]
    client.set_path_quota("/team", max_stored_bytes=0)
    client.put("/team/b", "1")
    assert client.list_quotas() == [principal_quota]
