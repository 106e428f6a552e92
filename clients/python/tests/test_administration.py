from concurrent.futures import ThreadPoolExecutor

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
